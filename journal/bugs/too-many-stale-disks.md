# Voters whose disks all go back serve the older state

**This bug is open.** No fix is possible for machines that go back whole.

**Found by** those who wrote the rules for stale disks, by reasoning.

**How it shows.** More voters than the group bears, or a lone voter, come back with old disks. They elect a leader that lacks what was committed since, and serve until a sound disk meets them.

**The proof,** and its assumptions:

1. Every machine in reach has lost all that it wrote since the backup, in its data folder, its cluster's folder or that of `--state`, and `/dev/shm`.
2. The client has neither an archive nor a later `submitted`.
3. Voters that all answer after a power cut go on without an operator.

By 1 and 2, every byte in reach is what it would be had the power failed when the backups were made. By 3 the voters serve then, so they serve here.

**Test.** `OpenGroupBugsTest.votersThatAllGoBackWholeDoNotServeTheOlderState`, which is expected to fail.
