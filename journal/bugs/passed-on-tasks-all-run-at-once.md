# Awaited tasks were all begun at once, and filled the heap

**Found by** a tester of the engine.

**How it showed.** With no fault, forty requests that each returned a task of 20 MiB failed their run on a node of 256 MiB and one core. The reference finished with the same heap.

**Cause.** A task whose future is passed on counts as awaited. A shard goes round all of those, eight slices each, since one may never end. So all were half done at once, and that did not count as running side by side.

**Fix.** It counts now, so a full heap sends the run back to its checkpoint, and the node runs its tasks in turn. A task's first stint is then 4,096 slices, which is about 16 s, and doubles for each task that outlasts it (`TaskRunner`).
So the number that are half done grows only with the logarithm of their length, and no task waits for ever. Until a heap has filled nothing changes, since a short task should not wait for a long one.

**Test.** `SharedTasksTest.norIfAllAreAwaitedAtOnceOnOneCore`, and two cases of `TasksOnFullHeapsTest`.

**Cost.** The heap still fills once. After that, each task that never ends holds up its shard's other tasks once, for twice as long as the one before. Two awaited tasks that each take over 16 s must still fit in the heap together.

A tester of this fix found that [a checkpoint kept them all half done](half-done-tasks-fail-a-run.md).
