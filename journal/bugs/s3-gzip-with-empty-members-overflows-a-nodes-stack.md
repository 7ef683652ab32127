# A gzip object with many empty members failed its run

**Found by.** An independent review of 0.3.0.

**How it showed.** 30,000 empty members gave "a node ran out of stack" from S3, and the right result from a folder.

**Cause.** Nodes unpacked with the JDK's stream, which calls itself for each empty member, and the wiring with `Gzip`.

**Fix.** `Gzip` can be read piece by piece, and `Unpacker` uses it.

**Test.** `UnpackerTest.anyNumberOfEmptyMembersIsPassed`.
