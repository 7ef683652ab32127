# A wait that was interrupted in an outage left its large result locked

**Found by** a tester of the clients.

**How it showed.** Every later fetch into that folder failed with "another command is fetching it", for as long as the `idem serve` lived.

**Cause.** The download waited for its chunks with `join`, which ignores an interrupt. So it never stopped its threads, which went on asking a closed connection, and it kept its draft's lock.

**Fix.** Downloads and requests to the leader wait through `Interruptibly.join`, and `Downloads.close` waits until its threads have ended.

**Test.** `DownloadsTest.anInterruptEndsADownloadThatWaitsAndFreesItsDraft`.

**Cost.** A command does not end until a write that is under way has.
