# With one of three nodes drained, an unwritable disk stopped all saves in silence

**Found by.** A tester of the store.

**How it showed.** Three nodes were up, one was drained, and writes to another's disk failed. Nothing was saved, and `status` showed
no trouble. A submission was refused after about ten seconds, with no word of that disk.

**Cause.** `Put` was content with the draining disk and one other, so it saw no shortage. `Custody` wanted two machines that stay,
and had the blob stored again, for ever. Nor did `status` show a shortage, unless disks were full.

**Fix.** The put of a lasting blob waits for the quorum that `Custody` wants, keeps trying the disks that stay, and lists those
first among the holders. If too many of them refuse, a submission fails at once. A run waits, and `status` has a line
`! a run is waiting`, which names a disk and its error (`shortage` in the JSON). It has that line for unwritable disks without a
drain too. The run does wait, as it would once the drained node had stopped: to save on that node would leave one copy then.
It goes on when the disk is mended, its node is down, a node is added or the drain is undone.

Two neighbours, found by reading:
- A disk that stays and was only slow could use up a client's twelve uploads. The put now waits for it.
- The leader may ask for a program again after it has recorded the run. If that upload failed, the client said only "could not store
  the program". It now looks for the run first, and unless that is surely absent, says that it may yet run, and as what.

If disks take writes and then keep denying that they hold the blob, it is stored again for as long as they do. From the third time, the run's status says so
and names the disks (`Denials`), as `CustodyTest.aRunWhoseDisksDenyHavingItsResultsSaysSoForAsLongAsTheyDo` shows.

**Test.** In `BlobStoreTest`: `aDrainingDiskDoesNotStandInForOneThatStaysAndIsUnwritable`,
`aLastingBlobWaitsForADiskThatStaysUntilThatIsDown` and `drainingDisksDoNotCrowdOutOneThatStaysAndWasShunned`. Also
`LeavingDisksTest.aSubmissionIsToldOfTheDiskThatStaysAndTakesNoWrites` and `StoringAgainTest.aRunThatWasRecordedIsNamed`.
All five fail without the fix.

**Cost.** A node's answer to `status` has one more field. Nothing stored changes. Speed was not measured.
