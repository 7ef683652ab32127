# One task with a large argument stopped every object of its shard

**Found by** a tester of the fixes to flow control and replays.

**How it showed.** An object that had started an endless task with 4.8 MB never published the result of a quick one.

**Cause.** It came with [flow control for tasks](tasks-have-no-flow-control.md), which counted only bytes.

**Fix.** Up to 16 tasks hold nobody up, however large. Another tester showed that 20 small ones behind the endless task still did, so the oldest task's arguments
are not counted either. Tasks that pile up past the limit behind an endless one do stop their shard.

**Test.** `HeldBackTest.oneLargeTaskDoesNotStopItsObject`.

**Cost.** Their arguments can take more than a sixty-fourth of the heap.
