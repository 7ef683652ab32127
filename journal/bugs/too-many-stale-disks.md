# Voters whose disks all go back serve the older state

**This is fixed where only the data folders go back.** It is open for machines that go back whole, where no fix is possible.

**Found by** those who wrote the rules for stale disks, by reasoning.

**How it shows.** More voters than the group bears, or a lone voter, come back with old disks. They elect a leader that lacks what was committed since, and serve until a sound disk meets them.

**The proof,** and its assumptions:

1. Every machine in reach has lost all that it wrote since the backup, in its data folder, its cluster's folder or that of `--state`, and `/dev/shm`.
2. The client has neither an archive nor a later `submitted`.
3. Voters that all answer after a power cut go on without an operator.

By 1 and 2, every byte in reach is what it would be had the power failed when the backups were made. By 3 the voters serve then, so they serve here.

**Fix.** The proof does not cover the usual restore, which leaves the cluster's folder alone. Each voter now copies its watermark there whenever it syncs that (`ProgressNote`). A survey gives no floor while a note is beyond every log.

**A first try was taken out.** Commit `1109a53c` let the mark of growth follow the watermark. `idem cluster up` then failed after 90 s, and every recovery after a restore would have made a new group, which ends the runs of the backup.
So the note is now a thing of its own, and a survey can tell when nothing else holds the group back:

- The nodes say so. `idem cluster up` returns after a few seconds with a warning and exit code 0, since starting the nodes is a documented step of a restore. Other commands fail with the same words.
- `idem cluster recover` has the nodes pass over their notes, waits for the election, and keeps the group as it always did. The notes go on disk only with the next mark.

**What is left,** besides the proof's case:

- A note trails by up to about a second, so a backup from the last second before the stop may go unnoticed.
- Nothing is noted if the cluster's folder is read-only and the node has no `--state`, or if only an earlier version has run since the backup.
- Clients are served the older state in the seconds between a recovery's election and its end.

The proof covers none of those three, and these fixes have not been tried: syncing the note before a client is answered, giving no vote to a node that can't write one, and answering no client until the recovery has ended.

**Test.** `RestoredClusterTest`, on node processes, and `OpenGroupBugsTest.norDoVotersOfWhichOnlyTheDataFoldersGoBack`, which fails without the fix. `votersThatAllGoBackWholeDoNotServeTheOlderState` is expected to fail, and so is `evenIfTheyStoppedJustAfterTheOnlyLaterCommit`, in which the note trails.
The tests of the other defences need a cluster that serves an older state, so their restores now delete the notes too (`InProcessCluster.restore`, `Backups.restoreUnnoticed`). Their assertions are as they were.

**Cost.** Each voter syncs two more small files, at most once a second. A cluster that is restored and not recovered no longer answers. A recovery after a restore takes about 8 s longer. The protocol has one more request, and one more field.
