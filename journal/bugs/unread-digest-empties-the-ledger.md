# One error in reading a snapshot's digest left a voter with an empty ledger

**Found by** the sweep of the disks, once it failed reads too.

**How it showed.** Four voters restarted, and one read of `snapshot.N.md5` failed on each. The one that was elected logged a verdict on its own first process, which had long been replaced, and the cluster never answered again.

**Cause.** Ratis's `loadLatestSnapshot` logs an error in reading a digest, and returns no snapshot. `LedgerMachine` then began with an empty ledger. Ratis and our own check looked again, found the snapshot,
and so saw nothing amiss. By reading, such a seat could also have led with that ledger, and taken a snapshot of it, and a follower that had just been sent a snapshot would have kept its old ledger.

**Fix.** If there is a snapshot and none was loaded, the seat fails, and is opened again as after any other error.

**Test.** `LedgerMachineTest.aSnapshotWhoseDigestCannotBeReadIsNotTakenForNone`.

**Cost.** None.
