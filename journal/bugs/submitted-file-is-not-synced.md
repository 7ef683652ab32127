# A power cut could take a run out of the file `submitted`

**Found by** an independent review, by reading.

**How it would show.** A client's machine loses power just after a submission, and the cluster is later restored from a backup. Nothing then warns of the forgotten run, and its number may be given again.

**Cause.** The line was not synced. And a line that had been torn was joined to the next, so that neither could be read.

**Fix.** The file and its folder are synced, and a new line is begun after a torn one.

**Test.** `SubmissionLogTest.aRunIsSyncedAsItIsNoted` and `aTornLineDoesNotTakeTheNextWithIt`, which fail without the fix.

**Cost.** Two syncs for each submission.
