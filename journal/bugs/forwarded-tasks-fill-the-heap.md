# Results piled up behind the first of a thousand tasks

**Found by** a tester of reuse, as a lead.

**How it showed.** An object started 1,000 tasks with results of 800 kB, and sent each future to a faster reader. The run failed for memory on one node of 300 MB, and on three. The reader had not read ten results by then, even with tasks of 40 ms.

**Cause.** There were three, and each let tasks finish far from the order in which they are read.

- An awaited task that had run for eight slices went behind all the others, in case it never ended. On a cold node the first task always takes that long, so 999 finished while the reader waited for it.
- After the heap had filled, the node ran the tasks in turn, but in the order of the checkpoint, where the first was still at the back.
- Idle workers took awaited tasks from the far end of the queue. We found that by reading.

Our first guesses were wrong: that a block of requests kept the futures that had been read, and that the reader was merely the slower.

**Fix.** A task that gives way lets one other pass, then two, four and so on. A restore after a full heap puts the awaited tasks in order of age. Workers take those that follow the few which the shard keeps for itself.
The same program now finishes on one node and on three.

**Not changed.** A reader that is slower than the tasks still has their results wait, and [those are its state](task-results-fill-the-heap.md). A first task that is ten times as long as the others, themselves of several stints, still gets behind them all.
If that fills the heap, the run goes on in turn, which costs time.

**Test.** `OpenMemoryBugsTest.norWhileItWaitsForTheFirstOfThem` peaked at 27.0 MB, and now at 2.3. `TaskQueueTest` has the other two. Its case for workers had asserted the far end, and now asserts the new order.

**Cost.** A short task that is awaited behind many long ones waits for about seven stints of each, where it waited for one.
