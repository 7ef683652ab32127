# An object that was too large filled node after node

**Found by** an independent review.

**How it showed.** Its run took minutes to fail, and held up others.

**Cause.** There were three. Thread dumps showed that the heap was filled by the object's first checkpoint, which the guard can't hold. By the
time that the guard had waited for it and given it a measured turn, the heap had no room to grow, so the verdict took 11 s. The checkpoint then
went on, until the node restarted. Meanwhile the node was suspected and its shard moved, so the coordinator dropped the report.

**Fix.** The guard blames a run at once if it alone can't be held while a full heap grows. A dismissed shard abandons the image of a large graph. The
coordinator judges a report whether or not its shards have moved, and a host's successor repeats it until it is answered. `Fillings` fails a run that
needs a third deal in quick succession, unless nodes are away that it did not fill.

Left as it was: a node that restarts before its guard has given a verdict counts only on that node, at its second restart. A new leader counts deals from zero.

**Test.** `OpenMemoryBugsTest.aRunThatFillsNodeAfterNodeFailsThoughEachReportIsLate`, `OutOfMemoryTest.soDoesWhatHasEachFullNodeSuspectedBeforeItReports`
and `PagedGraphTest.anImageCanBeAbandoned`. The guard's part has only the review's script, on real nodes.

**Cost.** One new kind of packet.
