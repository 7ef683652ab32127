# The log of changes let one caller go for each sync

**Found by** a search for why `SweepTest`'s 1,100 cancels were slow.

**How it showed.** With 700 ms for a sync, 64 clients got 475 and 532 cancels through in 40 s.

**Cause.** Records that came during one sync were written by the next. But each of their callers still took the log's lock in turn, found newer records there, and synced those before it left.
So while changes kept coming, a caller whose record was safe waited for a sync by each caller before it. If the disk refused, each also appended all the unwritten records again.

**Fix.** All who come during one write share the next, and its outcome. Only the first of them waits for the lock. The same clients now get 934 and 884 cancels through. The index of results syncs outside its lock, and has no such queue.

**Test.** `SharedSyncsTest`, with syncs that succeed and with syncs that fail.

**Cost.** None was seen. It is [not shown](../weak-tests.md#on-a-busy-machine) that this is what failed `SweepTest`.
