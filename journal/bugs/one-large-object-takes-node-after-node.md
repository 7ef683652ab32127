# An object that was too large filled node after node

**Found by** an independent review.

**How it showed.** Its run took minutes to fail, and held up others.

**Cause.** There were three. Thread dumps showed that the heap was filled by the object's first checkpoint, which the guard can't hold. By the
time that the guard had waited for it and given it a measured turn, the heap had no room to grow, so the verdict took 11 s. The checkpoint then
went on, until the node restarted. Meanwhile the node was suspected and its shard moved, so the coordinator dropped the report.

**Fix.** The guard blames a run at once if it alone can't be held while a full heap grows, or is the only run and can't be held on one. A dismissed shard abandons the image of a large graph. The
coordinator judges a report whether or not its shards have moved, and a host's successor repeats it until it is answered. `Fillings` fails a run that
needs a third deal in quick succession, unless nodes are away that it did not fill. That still allowed three fillings on real nodes: the
object had come to share a node with other empty shards than at first, so a deal seemed worth a try. Reports now leave those out.

**A second fix.** A node that restarted before its guard had given a verdict counted only on that node, at its second restart. So the review's script still failed now and then: at `e9113150`, in its sixth trial, after four restarts.
The node's next life now tells the coordinator of each such restart (`MemoryHistory`, `Report.NodeRestarted`), and repeats that until the run has made 16 commits, so a new leader hears of it too. The run is given up
when one node has restarted twice, or three nodes once. A run with company then goes back to the queue, so a bystander does not fail.

A node takes 15 s to restart, and is suspected sooner. So the object may have reached a few more nodes by the time that the third has reported. 
An object that hoards strings inside a stream of the JDK's ran once on five real nodes of 512 MiB. Three restarted once each, the other two did not, and the run failed after 65 s.

**A third fix.** The review's script allows two fillings of three nodes, and still failed. Logs of the collector and thread dumps showed why nodes restarted at all. On a full heap no allocation fails, but each costs a whole collection,
and the threads that want one queue unfairly. The guard needs hundreds for a verdict, since it links lambdas on the way. Then one restart did not count, and the second was reported only after the third node had been filled.

- `HeapTripwire` is a thread that allocates nothing. After two collections between which next to nothing was allocated, on a heap that may be full, it marks the one run that is on the cores as starved. That run's shards unwind at their next poll,
  which a checkpoint now makes for each batch. It also frees a reserve. If the heap stays stuck for 5 s, it restarts the node. That sign [proved too weak](tripwire-fails-a-run-that-fits.md), and has been replaced.
- The note for the node's next life names the epoch and the shards, if one run alone was on the cores of a full heap. The next host sends the ordinary `Report.OutOfMemory` from that. So a shard that filled a node by itself
  fails its run at the first restart, and shards that had been brought together are parted.

**Wrong guesses.** The first tripwire waited for 83%, and a heap was stuck at 82%. The second used `Thread.sleep`, which allocates an event; so did the watchdog. The third called `Runtime.freeMemory`, which waits
for the lock that collections take, and lost 8 to 13 of them there. Freeing the reserve does not always help, since the parallel collector may leave the young generation full.

**Measured,** with three nodes of 600 MiB on two shared cores. Before, the script's first trial restarted all three. With the tripwire, but not yet its restart, eight trials filled one or two nodes each, and one node restarted in all.
With the whole fix the script exits with 0, after five trials. Six trials on five nodes filled one or two each.

**What no fix can prevent.** A full node is silent, and its shards start elsewhere after a second or two. To wait instead would mean waiting for every paused or cut node. So on a larger cluster the object fills further nodes until the first report arrives.
One that hoards inside a stream of the JDK's can't be unwound. On five nodes it restarted three, and its run failed after 34 s.

**A fourth fix, for [servers with two processes](../two-processes.md).** A worker that is silent while its server is well is neither paused nor cut off. So its shards wait for it, for up to 10 s (`WorkerGrace`), and its next life reports them.
A worker that is killed alone then costs its restart, about 2 s, in place of a tenth of that.
A warning from the filling node itself would serve nodes of one process too, but is a race, and is lost if that node leads.

**A fifth fix, since that did not always hold.** Beside the whole suite, `TwoProcessesTest.aRunThatCannotBeStoppedTakesOnlyOneWorkerAndNoVoter` lost a second worker in two trials of four, and in three of six with a wait of 30 s.
We had blamed the wait alone. The logs of a trial on an idle machine showed that the coordinator itself sent the object on. It had kept the node's only thread, so the empty shards beside it had never had a turn, and were not known to be empty.
They were blamed too, and a deal seemed worth a try.

- A shard that starts afresh, and in which the plan has no object, now counts as empty before its first turn. `OpenMemoryBugsTest.norForThoseThatItHasKeptFromStarting` fails without that.
- In the same trial a worker was silent for 12 s and did not restart, so the wait is now 30 s. A worker that is paused by itself [is replaced sooner](paused-worker-holds-runs-for-30-s.md).
- The wait goes on until the next life has reported, or the object would fill that too.

With 0, 12 and 24 busy loops on the cluster's four cores, the object then started once, and its run failed after 15, 28 and 33 s.

**Open,** under this page's name. For nodes of one process, `MemoryGuardTest.aRunThatCannotBeStoppedTakesOnlyOneNode` is expected to fail, on three real nodes.
There a heap of 256 MiB went from three quarters to full in 0.1 s, and the node then collected for 11 s, until it restarted. A notice to its judges covers 8 s, and a restart can't be told from a kill.

**A trial of suspending the thread** (`1ed95f395`) was not built into the node. The JVM's tool interface can suspend a thread anywhere, and Java can reach it through native calls with no agent.
In a program by itself, on a heap of 256 MiB, a watcher that looked every 10 ms stopped that hoarder in six trials of six, with 80 to 89% of the heap live. No pause was over 0.5 s, and a full collection then took 0.3 to 0.5 s.
So the node could report and then restart. But that needs handles of JNI outside any native method, where a mistake crashes the JVM, on every worker thread. The pauses are also so near to a judge's patience that a busy machine would still lose the race.
To throw an exception into the thread, which that interface can do too, could leave state that the JDK shares half changed, and so risks a wrong answer to save time.

**Test.** `OpenMemoryBugsTest.aRunThatFillsNodeAfterNodeFailsThoughEachReportIsLate`, the case after it, `OutOfMemoryTest.soDoesWhatHasEachFullNodeSuspectedBeforeItReports`
and `PagedGraphTest.anImageCanBeAbandoned` show the first fix, and `RestartedNodesTest` and `CrashLoopGuardTest` the second.

`HeapTripwireTest` and `RestartedNodesTest.aShardThatHasRestartedANodeByItselfGetsNoSecond` fail without the third. The latter replaces a case that allowed two restarts, and whose run was too short for any report to arrive.

**Cost.** Two new kinds of packet, for the first two fixes. Three restarts stop a run even if it would have fitted once absent nodes were back. A node with runs has one more thread, and holds back a sixty-fourth of its heap, up to 16 MiB,
which is not counted against them. A node may restart after 5 s that would have recovered within 15.
