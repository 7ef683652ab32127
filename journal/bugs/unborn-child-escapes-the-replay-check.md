# The futures of a child that a replay was slow to spawn were not compared

**Found by** a review of [the comparison of replays](replay-disagrees-unnoticed.md).

**How it showed.** Other shards tell a restored one the hashes of the values that they saw. If a future's caller was a child that the replay had not spawned after 32 commits, its hash was dropped.
In the simulator, with a number skewed after a crash, a run then finished with results of both histories. Sound machines were not affected.

**Cause.** A child's id is a hash of its parent's, so a shard can't tell one that is yet to be born from one that has gone.

**Fix.** Each view says whether `ReplayGate` was open for its owners, and only such commits count towards the 32. By reasoning, the child has been born by then. A shard that saw the value
got the future's name in a message or in another value, which the replay can send again only after the child has made that future, and the gate waits for those.

Keeping the hashes for good was not built, since it would leak on sound machines: each change of owners has every shard tell every home that has ever restarted, and most of what it tells may be of children that have gone.

**Test.** The case `ofChildrenThatAreBornLate` of `DivergenceTest`, which finished without the fix. It replaces a case of `FutureTableTest`, which could not see the gate.

**Cost.** A flag in each view, so the protocol changed, and no stored format did. The hashes of children that have gone stay for as long as replays are under way.
