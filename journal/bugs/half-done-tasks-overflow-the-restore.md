# Half-done tasks fill a smaller heap before they can be dropped

**Found by** a tester of [the fix for half-done tasks](half-done-tasks-fail-a-run.md).

**How it showed.** Twenty awaited tasks of 15 MiB were half done on a worker of 1 GiB. When it was drained or removed, the run failed for memory on the server of 256 MiB, where it finishes if it begins there.

**Cause.** `TaskImage` decodes the frames of every half-done task, and `TaskSharing` drops them only before the shard's first slice. A heap that the restore itself fills is not excused either.
But the checkpoint's 300 MiB must also be fetched whole, which no way of reading it could help.

**Fix.** A checkpoint leaves out a half-done task that holds over 2 MiB and has run for under 10 s, since doing that again costs about what storing it does. The oldest stays, so that frequent faults can't keep every task from ending.
The restore drops each parked task as soon as it has read it, and tells the node before it reads one that it keeps, so that a full heap is excused.

**A second fix.** Tasks that had run for longer all kept their progress, since a suspension could otherwise cost hours, and so did any number of small ones. A kill or a drain could then still fail a run that fits in turn.
An image now keeps them, oldest first, up to a sixteenth of its node's heap. That costs the others their progress at a recovery, and each checkpoint a walk over at most that much for each half-done task.
To store each task's progress apart, and fetch only what fits, would lose less, but needs layers that a restore may leave out. A node with under a tenth of the writer's heap can still be overfilled, as it can by the shard's queues and logs.
`ParkedTasksTest.thoseThatHaveDoneMuchTakeOnlyASixteenthOfTheHeapThere` shows it. On a real node, six tasks of 40 MiB ran for 100 s on 1 GiB, and the node was then killed and started with 256 MiB. The run failed before the fix, and finished with it.

**Test.** `ParkedTasksTest.largeOnesThatHaveDoneLittleStayOutOfCheckpoints` and `theirProgressTakesNoRoomDuringThatRestore`. The latter had failed for a wrong reason: it weighed the host that had run out of memory, before that was replaced.
It now begins with the next host, and also looks inside slices.

## Large arguments
A half-done task dropped an argument of over 4 MiB, and so could not be begun again. A limit of 16 MiB had been undone: a task has its own copy of its argument, so keeping the original too could fail a run that fits.

It now keeps the argument while other tasks may run beside it, and that counts as running side by side. So a full heap is excused, and the node then runs tasks in turn, and drops such arguments as before. `ParkedTasksTest.soAreThoseWithLargeArguments` shows it.
