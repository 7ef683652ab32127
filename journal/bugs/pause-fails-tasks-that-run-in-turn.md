# One pause failed a run whose tasks ran in turn

**Found by** a tester of the fix for [tasks that were all begun at once](passed-on-tasks-all-run-at-once.md).

**How it showed.** A node of 256 MiB was running tasks of 60 MiB in turn. It was paused for 18 s, and seconds later the run failed for lack of memory.

**Cause.** A stint was measured by the clock, so the slice in which the process stood still used it up. The next task began while the first kept its memory.

**Fix.** One slice adds at most the length of 64 to a stint (`TaskRunner`). The first stint of a task that runs in turn is 4,096.

**Test.** `TasksOnFullHeapsTest.aPauseInTheMiddleOfASliceDoesNotEndATasksTurn`.

**Cost.** A task that runs in turn, and can be suspended less often than four times a second, gives way later than before: at its 64th suspension.
