# A recovery undid the latest deletion if every index was damaged

**Found by** reading, during the fix of [a deleted run that came back](index-bit-brings-a-deleted-run-back.md).

**How it showed.** A deletion, a hold, a release or a setting was confirmed, and no new run or leader followed. With zeros in place of the index, the disk no longer knew of it, though its log was sound.

**Cause.** A log does not say how much of it was committed, and a recovery must not obey a deletion that never took effect.

**Fix.** Whenever the tombstones have changed, the leader commits them again in an `AddTombstones`, and answers the client only after that. Such an entry only ever holds what was committed before, so `OfflineVoterReader` believes it wherever it stands, even after a hole.
That covers the retention rule's deletions too. A second copy in the index was not built, since it would go with that file.

**Test.** `DeletedRunsTest.aSoundLogStandsInForADamagedIndexAtOnce` and `aSoundLogStandsInForADamagedIndexAfterTheRuleHasDeleted` fail without the fix.
`aDeletionThatMayNotHaveBeenCommittedTakesNoRun` had let a confirmed deletion stand for an uncommitted one. It now cuts the log after that entry.

**Cost.** One more commit for each such change, and for each new leader of a cluster that has tombstones. It is as large as they are. Tombstones that are too large for one entry go in pieces, which the reader passes over. No format or protocol changes.
