# A second recovery gave a restored run a new number, if only a seat's log knew it

**Found by** a tester of the operator's tools.

**How it showed.** After one recovery, a lost majority and a damaged index, run 1 came back as run 2002, and `idem results 1` said that it was lost.

**Cause.** A number in a log counted only if its run had begun, and a run that a recovery restores never does.

**Fix.** It also counts if the log goes on to the end of a recovery, which comes only after its runs have been committed. Commands [name the new number](renumbered-run-is-called-lost.md) of a run that has been given one.

**Test.** `TrueRecoveryTest.aLogAloneKnowsTheNumberOfARunThatARecoveryRestored`, which fails without the fix.

**Cost.** None.
