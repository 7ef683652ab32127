# A recovery added results to a run that was cancelled before the backup

**Found by** a tester of the control group's fixes. It came with [a fix for a lost result](last-result-of-a-restored-run-is-left-out.md).

**How it showed.** The voters were backed up as soon as `cancel` had returned, and later restored and recovered. The run went from 1,473 results to 1,537. With a backup five seconds later it did not change.
Nothing was lost, and the added bytes were the program's own, but a stopped run must never change.

**Cause.** An index hears of a run's end a second late. Until then it can't rule out its unconfirmed results, and a recovery of two histories saved those in any run that had not finished.

**Fix.** Each disk says which ends its history has (`DiskHistory`): those in its index, and those in its seats' logs as far as its mark shows that they were committed. A run gains nothing if two disks
that have parted know the same end, no disk knows of more results, and every disk is in line with one that knows the end (`Findings.endedInBoth`). The recovery tells the nodes so as they leave their era, and they strand nothing of such a run.

**What that left.** If only one history's end can be seen, because the other's disks are down or lost, the results are still added. The disks hold the same bytes as if they had been saved there, and a loss is worse.
By a tester's reading, the same goes for a run that had stopped before an earlier recovery, since a disk does not count the ends that it brought from a history which it has left.

**The tests then** were `StrandedResultsTest.nothingIsAddedToARunThatWasCancelledJustBeforeTheBackup` and `DiskInventoryTest.anEndThatBothHistoriesHaveRulesOutAllOthers`, which fail without the fix. The second also shows that a third history keeps the result.
`DiskInventoryTest.soDoesOneThatTheOtherHistorysDisksHaveYetToHearOf` was expected to fail.

**Cost.** An inventory names each stopped run once more.

**The last fix** replaced all of that. [Holders sync that a result is saved](../confirming-to-the-holders.md) before a client is told, so a recovery adds no unconfirmed result to a run whose end it knows.

**Test.** `StrandedResultsTest.nothingIsAddedToACancelledRunThatAnotherHistoryOnlyStored` and `DiskInventoryTest.anEndRulesOutWhatWasOnlyStoredButNotWhatAnotherHistorySaved`.
