# `results --data --out` exited with 0 for a run that a recovery had failed

**Found by** a tester of the operator's tools.

**How it showed.** It wrote 15 of 1,000 results, said `end unknown`, and exited with 0.

**Cause.** An index has no end for a run that was cut short, since another disk may yet bring the true one, and only `failed` and `cancelled` counted as stopping short.

**Fix.** With `--out`, a run whose end the folders don't show exits with 1, after writing what there is.

**Test.** `AroundARecoveryTest.theResultsOfARunWhoseEndNoDiskShowsAreNotPassedOffAsAllOfThem`.

**Cost.** So does a run that is still going, or that finished in the last second that a disk saw.
