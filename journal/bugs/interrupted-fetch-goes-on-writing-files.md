# An interrupted wait for a finished run went on downloading

**Found by** a tester of the clients.

**How it showed.** The call raised only after the client's grace of 5 s, and its command later put a whole result into the folder.

**Cause.** The command waited for its downloads with `join`, which ignores an interrupt.

**Fix.** It is the same as for [the locked folder](interrupted-wait-locks-its-out-folder-for-good.md).

**Test.** `DownloadsTest.anInterruptEndsADownloadThatWaitsAndFreesItsDraft`, for `wait` and for `results`.

**Cost.** None.
