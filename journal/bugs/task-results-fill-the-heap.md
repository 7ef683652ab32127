# Tasks filled the heap while their reader waited for a commit

**Found by** following up a lead, that nothing bounds the results of finished tasks.

**How it showed.** An object started 1,500 tasks with results of 128 KiB, and sent their futures to another, which read each once. With a backlog of 2 MiB and disks that sync in up to 100 ms, a simulated node held all 187 MiB.

**Cause.** A result whose future has been sent is kept until a commit, and counts in the backlog. A full backlog stopped the objects, the reader among them, but not the tasks. So they kept it full until all had finished.

**Fix.** While a shard lacks room, it runs no awaited task once those have given a 256th of the heap since the last commit (`TaskQueue.isHeldBack`). A task is awaited as soon as its future is sent.
The allowance is renewed by each commit, so a neighbour that keeps the node full can't starve them. The same run now holds 3 MiB.

**Not changed.** Tasks that nobody awaits still work ahead, and their results stay for as long as an object holds their futures. That is the program's state: the reference starts every task at once too.
Holding those back while the node lacks room was tried, and saved at most a third, since they also run whenever their reader waits for credit. A result whose future was never sent goes with the last reference to it.

**A second leak.** A result that a checkpoint had sealed stayed as long as a smaller one in the same block was held, since `SavedTasks` judged a block sparse by its count of tasks.
It now counts words, and a large task gets a block to itself. In `DeadValuesTest.soAreThoseBesideSmallOnesThatAreKept` the node had kept all 25 MiB.

**Test.** `OpenMemoryBugsTest.tasksDoNotFillTheHeapWhileTheirReaderWaitsForACommit`, which failed before, and a campaign after it.

**Cost.** Such a run now goes at the pace of its commits, as one that sends values does: 13.8 s of simulated time instead of 3.4 with those disks, and 4.3 instead of 3.3 with fast ones.
