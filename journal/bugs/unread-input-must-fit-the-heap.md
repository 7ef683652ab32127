# An input file that the program never read had to fit in the heap

**Found by** an independent review of `1aa4a72`, so it did not come with [the fix for the manifest's hashes](manifest-hashes-other-input.md).

**How it showed.** A run whose input folder had a large file ran the client out of memory, though the program did not read that file.

**Cause.** Each file was read whole to be hashed for the manifest.

**Fix.** A file that nobody has asked for is hashed a little at a time, as are the results that `verify` checks. One that the wiring reads is still hashed from the very bytes that it gets.
A file of over 2 GiB is refused, as before.

**Test.** `TrueRecordsTest.aFileThatTheProgramDoesNotReadNeedNotFitInTheHeap`, which fails without the fix.

**Cost.** None.
