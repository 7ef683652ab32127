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

**Three cases were left** that the proof does not cover, and they are now fixed.

- A note trailed by up to a second, so a backup that lacked only that went unnoticed. The leader now holds each reply to a client until a majority has noted the ledger's version.
- Nothing was noted if the cluster's folder was read-only and the node had no `--state`. Version 0.2.0 allowed that setup, so such a server now keeps its notes in its user's home. It refuses to start only if it can't write there either.
  A node that ran but vouched for nothing would have needed a recovery after every power cut, with no sign of that beforehand.
- Clients were served [during the recovery](interrupted-recover-opens-a-restored-cluster.md).

An earlier version notes nothing, so what it wrote after a backup falls under the first assumption.

**Two faults of the notes** were suspected by an independent review, and both were reproduced.

- The note was written under the locks of the watermark and of the replicas' folders. If its folder hung, the node synced no further watermark. It now has a thread and a lock of its own.
  If *most* voters' notes hang, runs go on but clients wait. That follows from the proof: a change that left no trace outside the data folders could be taken back unnoticed.
- The note of an upgrade that was called off closed the cluster at the next upgrade, since it was of a later term. It now lists its history's leaders. An imported folder whose watermark names another leader has gone on under the earlier version, and the note is deleted.
  A backup that is merely restored and imported is still noticed. Notes of format 9 name no leader, so one of those still asks for a recovery. By reading, the memo's `.mark` is harmless, since it is used only with a lease of the same leader.

**A full disk** could then keep clients waiting, as a review of the fix pointed out: a first note needed two new files, and the list of leaders could outgrow its block. A server now sets those files aside when it starts, and a note that can't grow is written
without its leaders. `ProgressFileTest` has both.

**Test.** `RestoredClusterTest` has node processes. All of `ProgressNotesTest` fails without these fixes, but for the backup that is merely imported, and so did `OpenGroupBugsTest.evenIfTheyStoppedJustAfterTheOnlyLaterCommit`.
`votersThatAllGoBackWholeDoNotServeTheOlderState` is expected to fail.
The tests of the other defences need a cluster that serves an older state, so their restores delete the notes too (`InProcessCluster.restore`, `Backups.restoreUnnoticed`).

**Cost.** A reply that follows a change waits for one more round trip and two small syncs, which replies share. Clients depend on most voters' folders for notes. A server that can write nowhere outside its data folder needs `--state`.
A cluster that is restored and not recovered does not answer, and a recovery after a restore takes about 8 s longer. The note has a new file, and the protocol one more request.

**Later,** [clients came to remember](../clients-remember.md) what they have seen, and local nodes and the Helm chart moved their notes away from the data. That ended this entry for any client that has seen the later state.
