# A replay could give a future another value, or a result another name, unnoticed

**Found by** an independent review.

**How it showed.** With a constant changed on half the nodes, a run finished with two values of one future in its results, or with one result under two names.

**Cause.** A channel's hash covers only a future's name, and a second value was dropped uncompared. Results were compared only by name.

**Fix.** A second value is compared with the first. A shard also keeps a hash of each value that it takes from another, in its checkpoints too,
until the home's committed checkpoint must have it. When the home starts again it is sent those hashes, and fails the run as it computes another value
(`Sightings`). Names are [caught before they are saved](replay-saves-a-renamed-result.md).

A shard kept only its latest 16,384 hashes, and a home waited only 32 commits for its replay to reach one. Now none is dropped: past that many they count as
backlog, so commits come sooner. And a home keeps a hash for as long as the future's caller has yet to make it, or it has no value. A child that was still
unborn after 32 commits [escaped that at first](unborn-child-escapes-the-replay-check.md).

A receiver compares a channel only once the replay has caught up on it, and one that sends less never does. A first fix held the restored shard's own results,
by what its receivers told it. That left [other shards' results and four more ways](replay-misleads-other-shards.md), which are closed now.

No fix can make a faulty machine's results right: what it computes the first time is saved uncompared.

**Test.** `DivergenceTest`, and three cases of `FutureTableTest`.

**Cost.** Every value that comes from another shard is hashed, and takes 24 bytes in the next checkpoint. After a move or a recovery, each shard sends
a hash for each recent future. Neither was measured.
