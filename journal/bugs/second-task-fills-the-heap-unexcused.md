# A second task that filled the heap in its first slice failed the run

**Found by** a tester of the fix for [half-done tasks](half-done-tasks-fail-a-run.md), which caused it.

**How it showed.** Two awaited tasks each began with an array of 100 MiB, on a node of 256 MiB. The run failed for memory on three clusters of three, though the tasks fit one at a time.

**Cause.** That fix noted that tasks overlap when the second begins, and no longer when the first gives way. The host read the note only before the next slice, which was too late.

**Fix.** The task's runner tells the host at once.

**Test.** `ParkedTasksTest.aHeapThatTheSecondTaskFillsInItsFirstSliceIsExcused` fails without the fix.

**Cost.** None.
