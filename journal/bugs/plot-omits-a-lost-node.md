# The plot of results omitted a lost node

**Found by** an independent review.

**How it showed.** A run lost a node, but another result took longer than the one that was recovered. The dashboard's plot had no mark.

**Cause.** The marks came from the critical path of the last result.

**Fix.** The entry that gives a lost node's shards new owners names the node and the time, and the run's trace keeps the last 256. So a loss is marked even if no result waited for it. A run
of an earlier build has no such record, and gets a mark for each loss that any of its results waited for.

**Test.** `LostNodeMarkTest` and `TracedLossTest`.

**Cost.** A new field in `Reassign` and in `RunTrace`. If the lost node was the leader, its successor dates the loss by the run's last result or commit, so the mark may be early.
