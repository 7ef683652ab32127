# A plain run failed for the memory of the tapes that it recorded

**Found by** a tester of reuse.

**How it showed.** 150,000 objects that kept one number each failed on three nodes of 384 MiB. With 50,000 idle objects more the run kept no tapes, and finished.

**Cause.** Each tape keeps its last piece in the heap, and its budget weighed only the work done.

**Fix.** The ends of a host's tapes share a 16th of the heap, and are dropped when the heap is full. It is part of [how caches give way](../caches-give-way.md).

**Test.** `CacheRoomTest.tapesKeepToTheirRoom`, and the two after it.

**Cost.** Such a run keeps fewer tapes.
