# Commands advised submitting again a run that a recovery had only renumbered

**Found by** a tester of the operator's tools.

**How it showed.** A recovery gave run 1 the number 1002, since no disk showed that its own had been committed. `idem results 1` said that the cluster had no such run, and to submit it again.

**Cause.** `RunOption` looked for the run that had been submitted only among those with that number.

**Fix.** It looks for its identity, and names the new number. The command still exits with 2.

**Test.** `SubmissionLogTest.aRunThatWasRenumberedIsNotToBeSubmittedAgain`, which fails without the fix.

**Cost.** None.
