# A replay could give a future another value, or a result another name, unnoticed

**Found by** an independent review.

**How it showed.** With a constant changed on half the nodes, a run finished with two values of one future in its results, or with one result under two names.

**Cause.** A channel's hash covers only a future's name, and a second value was dropped uncompared. Results were compared only by name.

**Fix.** A second value is compared with the first. A shard also keeps a hash of each value that it takes from another, in its checkpoints too,
until the home's committed checkpoint must have it. When the home starts again it is sent those hashes, and fails the run as it computes another value
(`Sightings`). Names are [caught before they are saved](bug-replay-saves-a-renamed-result.md).

A shard kept only its latest 16,384 hashes, and a home waited only 32 commits for its replay to reach one. Now none is dropped: past that many they count as
backlog, so commits come sooner. And a home keeps a hash for as long as the future's caller has yet to make it, or it has no value. Only a child that is still
unborn after 32 commits escapes that, since it can't be told from one that has gone.

A receiver compares a channel only once the replay has caught up on it, and one that sends less never does. Its results were saved until the run's end. Now
each receiver tells a shard that has started again how far its channels had got, with their hashes. The shard compares those as it gets there, and
reports no result until it has passed them all (`CatchUp`). Results that wait so keep the run from neither stalling nor ending, so one that never catches up fails at the audit of the end.

**Still open,** as `replay-misleads-other-shards`, where a machine or the check has already gone wrong:

- What the replay sends to other shards is not held back, so their results may be saved. Holding it at the source would deadlock two shards that replay
  together and need each other's words. Holding every result of the run would make each wait for every host after every move. Both are reasoning: neither was built.
- The shard does not wait to hear from all receivers, since it can't know who they are, and a child's channels are not told of, since their senders may have forgotten them.

No fix can make a faulty machine's results right: what it computes the first time is saved uncompared.

**Test.** `DivergenceTest`, of which one case is expected to fail, `CatchUpTest`, and three cases of `FutureTableTest`.

**Cost.** Every value that comes from another shard is hashed, and takes 24 bytes in the next checkpoint. After a move or a recovery, each shard looks through its inboxes, and
sends a restored shard one more batch, with two new kinds of note: 36 bytes for each channel, and a hash for each recent future. A restored shard's results wait until
its replay has caught up. None of this was measured.
