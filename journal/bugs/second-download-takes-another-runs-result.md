# A download that was tried again could take another run's result

**Found by.** An independent review.

**How it showed.** In the test below, a download fails, the cluster is restored from a backup, and the run's number goes to another run.
That run's result was then written into the first one's `--out`.

**Cause.** `SubmittedRun.tryAgain` listed the results by the run's number, and did not check its identity.

**Fix.** It follows the run by number and identity, as the first attempt does, and so fails if the number means another run. If a restore
has set the same run going again, it waits for the result to be saved anew.

**Test.** `RunsInTroubleTest.aDownloadThatIsTriedAgainAfterARestoreTakesNoOtherRunsResult`.

**Cost.** None.
