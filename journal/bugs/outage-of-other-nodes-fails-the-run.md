# A run that fitted its cluster failed while other nodes were away

**Found by.** An independent review.

**How it showed.** Seven of ten nodes were paused for 50 s. The other three took their shards and filled up, and the run failed
for good.

**Cause.** The coordinator blamed the program if a deal among the nodes that were live just then would not part the shards that
had filled a node.

**Fix.** It blames the program only if a deal among all the nodes that may return would not part them either. Otherwise the run
waits, with its shards stopped on that node, and is dealt out again when a node returns. `status` and the leader's log name the
nodes. That the survivors filled up first, at the risk of other runs, was [a bug of its own](absent-nodes-shards-fill-a-survivor.md).

**Test.** `OutageTest.aRunThatFillsTheNodesThatAreLeftWaitsForTheOthers`.

**Cost.** While a node is down, a run that fits nowhere may wait until that node is back or removed, and fail only then.
