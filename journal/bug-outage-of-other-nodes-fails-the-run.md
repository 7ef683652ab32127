# A run that fitted its cluster failed while other nodes were away

**Found by.** An independent review.

**How it showed.** Seven of ten nodes were paused for 50 s. The other three took their shards and filled up, and the run failed
for good.

**Cause.** The coordinator blamed the program if a deal among the nodes that were live just then would not part the shards that
had filled a node.

**Fix.** It blames the program only if a deal among all the nodes that may return would not part them either. Otherwise the run
waits, with its shards stopped on that node, and is dealt out again when a node returns. `status` and the leader's log name the
nodes. Left as it was: shards are still given to the survivors without asking whether they have room, so a survivor fills up
before the run waits, and another run there may be the one that is stopped.

**Still open,** as `absent-nodes-shards-fill-a-survivor`. Holding the shards back by their reported sizes was considered, and not tried. Those are guesses that can be several
times too large, and a new leader has none. A run that would have fitted would then wait for a dead node until it was removed.

**Test.** `OutageTest.aRunThatFillsTheNodesThatAreLeftWaitsForTheOthers`. For what is open, a case of `OpenMemoryBugsTest`, which is expected to fail.

**Cost.** While a node is down, a run that fits nowhere may wait until that node is back or removed, and fail only then.
