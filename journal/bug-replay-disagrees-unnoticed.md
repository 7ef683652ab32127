# A replay could give a future another value, or a result another name, unnoticed

**Found by** an independent review.

**How it showed.** With a constant changed on half the nodes, a run finished with two values of one future in its results, or with one result under two names.

**Cause.** A channel's hash covers only a future's name, and a second value was dropped uncompared. Results were compared only by name.

**Fix.** A second value is compared with the first. A shard also keeps a hash of each value that it takes from another, in its checkpoints too,
until the home's committed checkpoint must have it. When the home starts again it is sent those hashes, and fails the run as it computes another value
(`Sightings`). Names are [caught before they are saved](bug-replay-saves-a-renamed-result.md).

What the net still lets through, where a machine or the check has already gone wrong:

- A channel is compared only once the replay has caught up on it, so results may be saved before the run fails.
- A shard keeps its latest 16,384 hashes, and a home waits 32 commits for its replay to reach one.

**Test.** `DivergenceTest`, and two cases of `FutureTableTest`.

**Cost.** Every value that comes from another shard is hashed, and takes 24 bytes in the next checkpoint; not measured. After a move or a recovery, each shard that has read a restored shard's futures sends it one more batch, with a new kind of note.
