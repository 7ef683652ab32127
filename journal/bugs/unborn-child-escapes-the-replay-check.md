# The futures of a child that a replay is slow to spawn are not compared

This bug is open, and no fix has been built. What is said of the designs is reasoning.

**Found by** a review of [the comparison of replays](replay-disagrees-unnoticed.md).

**How it shows.** Other shards tell a restored one the hashes of the values that they saw. If a future's caller is a child that the replay has not spawned after 32 commits, its hash is dropped.
A machine that then computes another value is not caught by this check. Sound machines are not affected.

**Cause.** A child's id is a hash of its parent's, so a shard can't tell one that is yet to be born from one that has gone.

**Designs.** Keeping such hashes for good would leak on sound machines: each change of owners has every shard tell every home that has ever restarted, and most of what it tells may be of children that have gone.
The better design counts only the commits at which `ReplayGate` is open, since every replay has caught up by then. Hosts are not told that today, so it needs a change to the protocol.

**Test.** `FutureTableTest.soIsThatOfAChildWhichTheReplayIsSlowToSpawn`, which is expected to fail.
