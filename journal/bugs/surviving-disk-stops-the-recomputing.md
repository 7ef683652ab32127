# Any surviving disk kept a restored run from computing its lost results

**Found by** a tester of the store.

**How it showed.** The servers went back to the middle of a run that had since finished, and a worker's disk was left in place. After `cluster recover` the run was finished, with about half of its 40 results missing.

**Cause.** Every disk knows how far the log had been committed, so the survivor halted the restored group. The recovery made a new one, and only a group that was kept could let a run go on.

**Fix.** That of [the case with a surviving voter](finished-run-is-not-computed-again.md), which starts the run from the file `starts` in a new group too.

**Test.** The case of `RecomputingTest.aRunThatASurvivingVoterHasAsFinishedComputesWhatARestoreTook` in which the group is lost, which fails without the fix.

**Cost.** The run starts from its beginning.
