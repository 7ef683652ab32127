# After a restore, `run --keep` gave a forgotten run's number again, and an earlier run passed for the latest

**Found by** a tester of the operator's tools.

**How it showed.** The data folders were restored from before run 2, which `submitted` still knew. `idem run --keep` on that folder gave its run the number 2, with no warning.
`idem results --out`, with no run named, wrote run 1's results and exited with 0, and `idem cancel` would have chosen likewise.

**Cause.** Only `submit` read and wrote that file. And commands compared it with the cluster only when they were given a name.

**Fix.** `run` now does as `submit` does. A command that takes the latest run exits with 1 if the file has a forgotten one with as high a number, as it does if [a disk knows one](stale-answers-beside-a-disk-that-knows-better.md).

**Test.** `RunsInTroubleTest.runNotesItsRunsInAFolderThatItKeepsAndPassesOverForgottenNumbers` and `AroundARecoveryTest.anEarlierRunDoesNotPassForALatestOneThatOnlyTheFolderKnows`. Both fail without the fix.

**Cost.** Those commands need a run's name until the next submission, or a recovery from that folder.
