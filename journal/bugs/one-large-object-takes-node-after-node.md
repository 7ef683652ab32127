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

**Still open.** The review's script allows two fillings. It passed once on this fix, in three trials, but two of those ended 12 and 17 s after their second restart, so there probably was a third that it did not see.
Two restarts were then made enough for a run that has no commit. The script then failed in its sixth trial: two nodes restarted, and one of them was filled again. Why was not found; the run may have had a commit by then.
Giving up after any two restarts was not chosen, since shards that were brought together can fill two nodes and yet fit when they are spread out. The note would have to say which shards a node had.
`RestartedNodesTest.aShardThatHasRestartedTwoNodesByItselfGetsNoThird` is expected to fail.

**Test.** `OpenMemoryBugsTest.aRunThatFillsNodeAfterNodeFailsThoughEachReportIsLate`, the case after it, `OutOfMemoryTest.soDoesWhatHasEachFullNodeSuspectedBeforeItReports`
and `PagedGraphTest.anImageCanBeAbandoned`. The guard's part has only the review's script, on real nodes.

`RestartedNodesTest` and `CrashLoopGuardTest` show the second fix.

**Cost.** Two new kinds of packet. Three restarts stop a run even if it would have fitted once absent nodes were back.
