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

**Still open.** A node that restarts before its guard has given a verdict counts only on that node, at its second restart. A new leader counts deals from zero.
The review's script passed at `9815d2ec` in a run of all the scripts. At `e9113150` it failed in its sixth trial, after four restarts. With three copies of it on each of those commits at once, two on each failed, and the others could not tell.
A node's first such restart could count as a filling too, but the run on its cores may have been a bystander. That has not been tried.
`CrashLoopGuardTest.aRunThatHasRestartedThreeNodesOnceEachIsFailed`, which is expected to fail, shows only that the nodes' notes don't add up.

**Test.** `OpenMemoryBugsTest.aRunThatFillsNodeAfterNodeFailsThoughEachReportIsLate`, the case after it, `OutOfMemoryTest.soDoesWhatHasEachFullNodeSuspectedBeforeItReports`
and `PagedGraphTest.anImageCanBeAbandoned`. The guard's part has only the review's script, on real nodes.

**Cost.** One new kind of packet.
