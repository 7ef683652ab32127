# A recovery repeats a finished run on another build

**Found by** a tester of [the fix that repeats finished runs](finished-run-is-not-computed-again.md), at `db884523`.

**How it showed.** A run finished on 0.2.0, a restore lost one of its results, and the nodes started on a later build. The repeat gave other bytes there, so the run became failed.
A further recovery listed it as finished, with a manifest that named the later build.

**Cause.** `RunRewirer` took a run that only makes good a loss for any running run, and `Entry.Rewire` replaced its origin.

**Fix.** The leader cancels such a run where it would have rewired it, which gives it its old end. The ledger ignores a rewiring of a repeat that was already under way.
A restored run had that end only if its start was found too. Now it always gets it (`Recomputation.knowingEnd`), and it stops at once if the backup is from before its last change of builds.
A run that a recovery of 0.2.0 left computing has no end in the ledger. If it loses its build it waits, and says that `idem cluster recover` will end it.

**Test.** `UpgradeTest.aFinishedRunIsNotRepeatedOnAnotherBuild` and `aRestoredRunThatHadFinishedDoesNotGoOnWithAnotherBuild`, and `RecomputationTest.aRestoredRunThatEndedOnAnotherBuildKeepsThatEndAndOrigin`.
All three fail without the fix. No test covers the run that 0.2.0 left computing.

**Cost.** Lost results stay missing without a node of the run's build, even if another build would give the same bytes. `Entry.Restore` has a new field, so that logs of 0.2.0 replay as they did.
