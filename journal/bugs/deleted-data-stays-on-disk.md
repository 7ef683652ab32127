# Parts of a deleted run stayed on a disk

**Found by** an independent review of the documents' warnings.

**The logs.** The `fenced-` folders that a recovery leaves kept a deleted run's names and hashes for good. Their runs are copied to the index as they are set aside, and no node reads them again. A node now deletes them
when it next takes a run out of its index. The test is `DeletedRunsTest.theReplicasThatARecoverySetAsideKeepNoDeletedRun`. The cost is that whoever wants to study those logs must copy them first.

**The blobs.** A disk whose index had ever been damaged, even by a torn write, kept every blob that it had at each start of its node.

**Cause.** Any of them might have been [the last copy of a forgotten result](unreadable-index-lets-results-be-collected.md). Nothing said which blobs were older than the damage, and nothing ended the doubt.

**Fix.** A damaged index is written anew, with a list of the blobs that nothing names in the place of the damage (`UnnamedBlobs`). Later blobs are not in doubt.
And an empty file, `settled`, says that the ledger knew all that the whole index did. It goes when the disk changes history or loses its watermark. A disk that has it can hold no forgotten run, so it drops the list once the leader has sent all its records again.

**What stays, by reasoning.** If the damage meets a recovery first, or came before this build, the blobs on the list stay for good. A deleted run's blob and a forgotten run's are then the same to that disk, since a tombstone names no blobs.

**Test.** `ResultIndexTest.evenIfTheIndexWasDamagedBeforeTheRun` and `DamagedIndexTest.aRunThatWasDeletedWhileItsRecordWasLostIsGivenUp` fail without the fix. `butNotOneThatARecoveryHasForgotten` guards the other side.

**Cost.** A file, a stored constant and a field in a reply. After damage an index is written anew once or twice, and is sent all the runs again.

**Two fixes were considered and not built.** This is reasoning.

- Tombstones could name their blobs. The disk may return at any time, after any recovery, so every disk would keep every deleted run's hashes for good. Deleted runs would then add up, and leave their hashes behind. It would not help for runs that are already deleted.
- The disk could stay settled if the recovered history includes its watermark. But that lags by a second, so it could then delete the last copy of a result that was saved in that second. Keeping too much is the lesser harm.

**Open** as `deleted-data-stays-on-disk`. `DamagedIndexTest.aDeletedRunIsGivenUpThoughTheDamageMeetsARecoveryFirst` is expected to fail. The bug did not show while that disk kept its replica.
