# A sort by keys that changed meanwhile failed a run

**Found by** a run of `night` with faults on 499 machines. It failed after 44 s with "a checkpoint could not be stored: Comparison method violates its general contract!". Nothing saved was lost.

**Cause.** No log had the stack, so this is by reading. `Disks` sorted all live disks for each put, and its comparator asked whether each was draining, or was dedicated or slow. Other threads change those answers.
The JDK's sort notices that only from 32 items on, and the simulator changes nothing in the middle of a task, so no smaller or simulated cluster could show it.

**Fix.** `ChangingKeys` takes each key once. We read every sort, heap and sorted set in the runtime and the command. Four more had such keys: the holders of a fetch, the layers to repair, and the dates of files of logs and of the cache.
The engine's all read state of their own thread. A node now also logs the stack of whatever fails a shard's run.

**Test.** `DisksTest.aRingHasEveryDiskThoughTheirFitnessChangesWhileItIsSorted` throws that error with `Disks` as it was before `cf4de0a4`.
That commit had already made `Disks` take its keys once, so the test passes just before `ChangingKeys` too. It does not reach the other four sorts.
