# Voters whose disks all go back serve the older state

**This bug is open.** No fix is possible for machines that go back whole. One is possible where only the data folders go back, and it is unfinished.

**Found by** those who wrote the rules for stale disks, by reasoning.

**How it shows.** More voters than the group bears, or a lone voter, come back with old disks. They elect a leader that lacks what was committed since, and serve until a sound disk meets them.

**The proof,** and its assumptions:

1. Every machine in reach has lost all that it wrote since the backup, in its data folder, its cluster's folder or that of `--state`, and `/dev/shm`.
2. The client has neither an archive nor a later `submitted`.
3. Voters that all answer after a power cut go on without an operator.

By 1 and 2, every byte in reach is what it would be had the power failed when the backups were made. By 3 the voters serve then, so they serve here.

**The proof does not cover the usual restore,** which leaves the cluster's folder alone. Commit `1109a53c` lets each voter's mark of growth follow its watermark, in one line of `WatermarkStore`. In the simulator the restored voters then stay closed. It costs one more sync a second, and misses the last second before the stop.

It was taken out again, since the rest was not done:

- `idem cluster up` on restored folders then fails after 90 s, where it should say at once that a recovery is needed. The one case of `RecoverCommandTest` that we ran failed so.
- By reading, about a dozen tests stage a second history by restoring only data folders, in that class, `RunsInTroubleTest`, `ReturningDiskTest`, `StrandedResultsTest` and `RunsTest`. They would have to take back the `growth-` files and the memos too.
- By reasoning, every recovery after a restore would make a new group. That ends the runs that were running in the backup, which now go on.

**Test.** `OpenGroupBugsTest.votersThatAllGoBackWholeDoNotServeTheOlderState` and `norDoVotersOfWhichOnlyTheDataFoldersGoBack`, which are expected to fail. The second passes at that commit.
