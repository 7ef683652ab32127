# The report differed between the executors for classes without line numbers

**Found by** an independent review.

**How it showed.** For a program compiled with `-g:none`, a cluster said `waits at model.Stuck:-1`, and the reference gave no place.

**Cause.** One rule took the innermost frame, whatever it had. The other went outwards to a frame with a line, which on a node may or may not be on the stack.

**Fix.** The check marks code that has no file or no line (`UnknownLines`), which tells it from generated code. Both executors take the innermost
frame of the program's, and give no place if that is marked. That holds for halts too, and for a library without lines that a program with lines calls.
Neither looks beneath a request that is served on top of another.

**Test.** `SameReportTest.codeWithoutDebugInformationHasNoLocation`, without files, without lines, and without a library's lines.

**Cost.** An exception in a library without lines no longer shows the line of its caller. Stack traces of such code have the line 65535.
