# A sort after a join with a hot key filled a heap

**Found by.** A tester of what programs compute.

**How it showed.** Eight million rows of one key were joined and then sorted, on heaps of 512 MiB. The worker that held them for the sort's samples ran out of memory.

**Cause.** A join leaves a key's pairs in one block. A sort held each block whole, copied it twice to place it, and broke ties only by block.

**Fix.** A block that is too large gets a pass of its own, as a join's bucket does, and its rows are placed and sent as they come. Ties also go by each 524,288 rows of a block, so a sort by the hot key is spread too.
A pile no longer joins batches that are large already.

**Test.** `LargeCollectionsTest.aSortNeitherHoldsAHotJoinsBlockNorGivesItToOneTask`.

**Cost.** A sort of a longer block may have other buckets, and so a reduction after it other brackets.
