# An older disk brings a released hold back

**Found by** a tester of the holds.

**How it showed.** A recovery missed a hold and its release. A disk that knew both joined, and then one that knew only the hold. The run was held again.

**Cause.** A run's record gave only the reason of its hold. An old record thus passed for a hold of version 0.2.0, which no release had named.

**Fix.** The record names the holds that it shows (`Lifecycle.shown`), and the ledger drops those that have been released, whether a joining disk or a recovery brings the record. An index reports only unnamed holds apart from its tombstones.

**Test.** `DeletedRunsTest.anOlderDiskBringsNoReleasedHoldBack` failed before. A first draft, which put back only the index and not the whole folder, did not.

**Cost.** A stored field, which takes no room in a run that is not held.
