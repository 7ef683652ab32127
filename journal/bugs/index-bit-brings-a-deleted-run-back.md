# One wrong bit in an index brought a deleted run back

**Found by** a tester, on real processes.

**How it showed.** A run was deleted while one of three voters was down, and another run finished. The cluster was then recovered from that voter and from one with a wrong bit in the first record of its index. The deleted run was back, with its results, though the second voter's log was sound and had the deletion.

**Cause.** `DiskReader` took `Tombstones` only from the index, where a compaction leaves them all in one record. They carry the holds and the safeguards too.

**Fix.** `OfflineVoterReader` also returns the tombstones of as much of the log as is known to be committed, and `DiskReader` adds them to the index's. A log has no record of its commits, but three things prove one:

- A snapshot holds only what was committed.
- A coordinator places a run only once the entry that gave it its number is committed, and so all before that.
- A leader takes a proposal only once all that its log has of earlier terms is committed.

That alone left the tester's case as it was, since a recovery sets the replicas aside before its last reading of the disks. So `DataFolder` now copies their tombstones into the index, as it does their runs.

Taking the whole log was rejected. A leader that was cut off may have logged a deletion, a release or a step of the retention rule that never took effect, and a recovery would then destroy a run that the cluster had kept.

A change that none of the three follows needed [a fix of its own](latest-deletion-needs-a-sound-index.md).

**Test.** In `DeletedRunsTest`, `aRecoveryKeepsWhatOnlyTheLogThatItSetsAsideKnows`, `aSoundLogStandsInForADamagedIndexOnceALaterRunWasPlaced` and `aSoundLogStandsInForADamagedIndexOnceALaterLeaderHasServed` fail without the fix. `aDeletionThatMayNotHaveBeenCommittedTakesNoRun` guards the other side.

**Cost.** Reading a log keeps one reference for each run since the snapshot. No format or protocol changes.
