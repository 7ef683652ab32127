# A hold of version 0.2.0 that a recovery missed does not save its run

**Found by** a tester of the holds.

**How it showed.** Version 0.2.0 held a run, and the cluster was upgraded. It was then recovered from a disk older than the hold, and the run was deleted. The disks that knew of the hold dropped the run when they returned.

**Cause.** Such a hold entered the `Holds` only at its release, or when a disk brought new tombstones. Until then it was only in the run's record, to which a tombstone does not yield.

**Fix.** The leader adopts any hold that only a record has as soon as it sees one, and sends it to the voters' indexes.

Disks that have never been led by this build needed [a fix of their own](hold-on-disks-never-upgraded-loses-to-a-tombstone.md).

**Test.** `DeletedRunsTest.aHoldOfVersion020ThatARecoveryMissedSavesItsRun` failed before.

**Cost.** The leader passes over the runs when the ledger has changed. A cluster without such a hold commits nothing more.
