# A disk that came straight from version 0.2.0 dropped a held run

**Found by** reading, during the fix of [the same loss on upgraded disks](missed-old-hold-loses-to-a-tombstone.md).

**How it showed.** Version 0.2.0 held a run. Before this build had led any disk that knew of that, it recovered the cluster from an older one, and the run was deleted. The other disks dropped it when they returned.

**Cause.** Only a leader named such a hold, and only for a run that it still had.

**Fix.** An index names the hold itself, in the same record as the tombstone that would take the run, and tells the leader (`Tombstones.yieldingToHoldsOn`). A recovery and `results --data` do the same when they add disks up.
The leader could not do it alone, since a tombstone may reach a disk before that has asked for anything. It is safe because [the releases of version 0.2.0 are now known](hold-released-before-the-upgrade-revives-a-run.md).

**Test.** `HoldsOfVersion020Test.aDiskKeepsARunThatItKnowsAsHeld` and `soDoesAReadingOfTheDisksBeforeTheyHaveMet` fail without the fix. They replace a test that only forged such a disk's request.
The first of them then failed once more, since a disk's log showed the tombstone before its index did. `DiskReader` now lets that yield too (`soDoesADiskWhoseLogHasTheTombstoneBeforeItsIndex`).

**Cost.** An index passes over its runs for each new tombstone. No format or protocol changes.
