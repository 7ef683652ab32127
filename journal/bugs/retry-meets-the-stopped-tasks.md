# A run was tried again while its stopped tasks still held the heap

**Found by** a tester of the engine.

**How it showed.** On a node of 256 MiB and four cores, eight tasks each kept 50 MiB during 3 s in `LongStream.reduce`. With no fault, the run failed for memory in nine submissions of twelve. On one core it finished.

**Cause.** The first lack of memory was excused, since tasks had run side by side, and the node's next host began at once. The spent host's tasks could not be paused, and still had their tables. So the one task of the retry
found no room, and that was not excused.

**Fix.** The next host launches no shard until the spent one's workers rest (`ShardStarter`). If shared tasks filled the heap, and it is still found full meanwhile, that is excused too. A loan that is waiting for a worker no longer begins once its host has stopped.

A thread that never returns restarts the node, which ends the wait. But `Workers` remembered only the threads of a run's latest stop, so a second stop would have lost them. It now remembers all.

**Test.** `TasksOnFullHeapsTest.theRetryWaitsForTasksThatCannotBePausedAndIsNotBlamedForThem` fails without the fix. The tester's script failed at its first submission without it, and finished all four with it.

**Cost.** The retry waits for as long as those calls last. After 5 s of computing the node restarts, as it did before.
