# A key started a second run once the disk that knew the first had failed to mount

**Found by** a tester of [the fix for keys of forgotten runs](key-starts-a-second-run-beside-a-forgotten-one.md).

**How it showed.** A recovery forgot a run with a key. A disk that knew the run returned, and the key was rightly refused. That disk's node then started on an empty folder, and the leader restarted.
In two tries of two, `submit --key` started another run with exit code 0, and `status` no longer warned.

**Cause.** Only the leader's memory has a disk's report of its runs. The ledger just says that the disk is ahead, and `RecoveryHandler.objectionTo` passed over one that had been replaced. It also passed over a worker that had been forgotten.

**Options.** Recording the forgotten runs' keys would bar only those, but takes a new entry in the ledger, or a new file beside the node's notes. Refusing every new key needs neither, but somebody must be able to lift that bar.
`remove` can't, since it names a disk by its address, which now means its sound successor. A recovery can. It is already the operator's word that the disks in reach are all there is, and it interrupts nothing in a working cluster.

**Fix.** A disk that was replaced or forgotten while it was ahead bars every new key, if that happened since the latest recovery (`NodeRecord.vanishedAheadSinceRecovery`). The ledger has both versions already.
`status` warns meanwhile, and a recovery's report names each such disk. Undoing a drain used to rewrite the records of all earlier disks at its address, which would have brought the bar back. It now does so only if one of them is draining.

A cluster that was never recovered bars nothing. It has forgotten no run, and a disk there counts as ahead only because its index could not be read.

**Test.** `TrueRecoveryTest.norOnceThatDiskHasFailedToMount` fails without the fix. It now begins with a recovery, as the bug does, and expects an unrelated key to pass only after the next one. `norOnceItsWorkerHasBeenForgotten` fails if workers are left out of the fix.

**Cost.** Submissions with unrelated new keys are refused too, until that recovery. In a cluster that was once recovered, so they are after a disk with an unreadable index has been swapped. No format or message changes.

**Left.** Whoever recovers without the disk gives up its keys, as with any disk that misses a recovery. A worker's bar also ends when its record is erased, once 64 workers have gone.

**Open** as `erased-worker-frees-a-forgotten-key`, for the latter. `LedgerTest.aWorkerThatKnewMoreBarsNewKeysHoweverManyGoAfterIt` is expected to fail. It passed once `Roster.forget` kept such a record. That was undone, since it changes
what a stored entry means: voters of two builds would make different ledgers of one log. It needs a new protocol and format.

**Ended** with [format 11](../restores-and-fences.md#old-holds-and-erased-workers).
