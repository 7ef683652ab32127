# A disk that comes straight from version 0.2.0 drops a held run

**Open.** **Found by** reading, during the fix of [the same loss on upgraded disks](missed-old-hold-loses-to-a-tombstone.md).

**How it shows.** Version 0.2.0 holds a run. Before this build has led any disk that knows of that, it recovers the cluster from an older one, and the run is deleted. The other disks drop it when they return. This was shown only with the request that such a disk sends.

**Cause.** The leader takes a disk's unnamed hold only for a run that it still has.

**Why it stays, by reasoning.** Taking it for a deleted run would [bring back](hold-released-before-the-upgrade-revives-a-run.md) each run that version 0.2.0 released and deleted while one disk was away, even with no recovery.
Tombstones that say which build made them could tell the two apart. That has not been tried.

**Test.** `DeletedRunsTest.aDiskThatComesStraightFromVersion020KeepsARunThatItKnowsAsHeld` is expected to fail.
