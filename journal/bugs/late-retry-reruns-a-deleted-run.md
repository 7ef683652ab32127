# A submission that is sent again very late runs a deleted run again

**Found by** an independent review of the documents' warnings.

**Cause.** The ledger knows the identities of only the last 256 deleted runs. A client that never heard its answer, and was paused or cut off until its run and 256 more had gone, started it again.

**Fix.** Every try carries a `SubmitStamp` from before the first. The ledger refuses it if a run that is newer than the stamp has been deleted, and more have gone since the stamp than it has identities of. That also covers a new control group, which has none.
The count is of numbers, so it is too low by any number that two histories both deleted.

A new `submit` with a deleted run's key still starts a run. That is promised: a deletion frees the key.

**Test.** `DeletionsTest.aSubmissionThatIsSentAgainAfterManyDeletionsStartsNoSecondRun`.

**Cost.** A field in the request and the entry. A submission that was never accepted is refused too, with a message that says so, if all those deletions came between its last status and its acceptance.
