# The reference needed more heap on more cores

**Found by** [a check of the promises](../promises-at-517e65fb.md).

**How it showed.** The reference ran out of 1 GB on `Swelling` with 12 cores, and not with 6.

**Cause.** It runs a task on each core, and any lack of memory ended the run.

**Fix.** A task that runs out of memory beside others is repeated alone, and the later ones take turns (`TaskTurns`). A task has no effect but its log, whose repeated lines are dropped.
Where tasks may be endless, as when `verify` checks a cancelled run, a task stops waiting for its turn once none has got one for 10 s.

**Test.** `SmallHeapTest.tasksThatFitOnlyInTurnFitOnManyCores`.

**Cost.** Two atomic operations for each task. If an object, and not a task, makes the allocation that fails, the run still ends. Objects that run side by side still need more heap on more cores.
