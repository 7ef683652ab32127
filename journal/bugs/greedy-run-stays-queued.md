# A run that fits no heap stays queued beside a large one

**Open. This is only reasoning, and no fix was tried.**

**Found by** those who [built the queue](../run-queue.md).

**How it shows.** A run that keeps filling heaps, beside an earlier one that holds 40% of them, is tried ever more seldom. It fails only once that one has ended.

**Why it stays.** Take a second run that allocates in the same way, but stops at half a heap. Each is stopped when it holds about 35%, so nothing that a node can see tells them apart. The second would fit once its neighbour
had ended, and so must not fail. Only a trial with the heaps to itself could tell. That would send the earlier run back to its checkpoint and to the queue, for every sound run that is merely too large to share, and an
earlier run is promised precedence.

**Test.** `QueueTest.soDoesOneBesideARunThatHoldsMuch` is expected to fail.
