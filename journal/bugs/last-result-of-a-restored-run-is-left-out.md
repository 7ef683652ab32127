# A result of the last second was dropped if its restored run was cancelled or failed 

**Found by** a tester of the store, by reading.

**How it showed.** A result was saved so late that no index heard of it, and the voter went back to a backup in which the run was running. The run was cancelled there.
The result's disk returned, `idem cluster recover` left the result out, and a drain of that disk passed. A run that was still running did not get the result either, so a later cancellation would have done the same.

**Cause.** A run's end says how many results it has, so what else was stored was never saved. That holds only within one history.

**Fix.** A disk that leaves one of two histories notes which of its results are unconfirmed (`ResultIndex.strand`). It knows that from a leader that gives its history up, or from the recovery,
which sees a halt in a log, or two disks that each know a leader that the other lacks. Such a result makes its disk count as ahead, and no end rules it out, unless the run has finished.
The ledger has no place for an unconfirmed result in a run that is running or whose end it knows, so there the recovery saves it. That takes an intact copy, and a name that has no other hash. `results --data` lists it as unconfirmed.

We weighed keeping every unconfirmed result of a cancelled run. But a run that is cancelled while it publishes always has some, so a recovery would change runs that had stopped in the only history there was.

**A second fix,** for a disk that returns only after a new group has been made, or that no leader met and that knows no leader of its own. The old ledger was not there to compare its mark with.
Each disk now keeps a file `histories` (`HistoryFile`). It notes the version at which each leader took over, so a mark that is past the end of its leader's reign on another disk shows two histories.
And as it leaves a history, it notes its mark, the ends that it knew, and its unconfirmed results (`Departure`). Those are stranded if their run is known to have stopped in a history that has parted from
the disk's, and in none that is in line with it. A recovery judges that from all the disks. The disk also asks the voters once it has joined (`HistoryKeeper`), so that `status` warns and a drain waits.

We weighed having every disk that returns late strand all that is unconfirmed. That needs no new file, but changes runs that were cancelled in the only history there was.

**What is left** is a disk that shows no second history.
- Its mark is no later than the backup, which was then made within about a second of the save. Every byte is as if the result had never been saved and the voters had only restarted, in which case it must not be added. No fix is possible.
- Every disk that knew the other history has been lost since, or could not write its note. If some are left, but none of them is a voter's, a recovery finds the result, but nothing warns before that.

The bytes stay on that disk, and `results --data` on its folder alone lists them until its node has joined.

**The tests then** were `StrandedResultsTest`, of which three cases fail without the fix, and one shows that nothing is added in a single history. `itIsKeptThoughItsDiskKnowsNothingThatTheBackupLacks` was expected to fail.
`DiskInventoryTest.anEndRulesOutNoResultOfAnotherHistory` has the disks that know different leaders.
Three more cases of `StrandedResultsTest` fail without the second fix, and one shows that a disk that returns late adds nothing in a single history.

**Cost.** An index may have a new kind of record, in the old shape: a build without this fix reads it as unconfirmed results. Inventories and indexes' requests are longer.
After a restore, a result that was stored but never saved may be saved by the recovery, with as many copies as were found until repair has made more.
The second fix makes data folders format 3. Each node syncs one small record for each leader, and one that lists its runs for each history that it leaves. One that left with unconfirmed results asks each voter once after it starts.

**The last fix** replaced both of those. "No fix is possible" held only for that protocol: [holders now sync that a result is saved](../confirming-to-the-holders.md) before a client is told, so the two pasts leave different bytes.

**Test.** `StrandedResultsTest` stands for a saved result by that confirmation, where it used to plant only the label, and none of its cases is expected to fail. `DurabilityTest.noClientHearsOfAResultBeforeItsHoldersHaveSyncedThatItIsSaved` shows that real saves leave it.
