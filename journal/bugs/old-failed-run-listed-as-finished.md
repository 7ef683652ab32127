# A run that an early build ended with halted objects was listed as finished

**Found by** reading, with [the fix for new runs](failed-run-shown-as-finished.md). Today's importer leaves such a record as it is.

**How it showed.** `status` and `results` said `finished`, and `results --out` exited with 0.

**Cause.** Those builds noted a run's troubles only in its outcome's blob.

**Fix.** A leader reads the outcome of each finished run that has neither a serial nor an error, and commits its first trouble, if it has one (`OldOutcomeReader`). The importer can't, since each voter imports by itself, and only
some have the blob. So the old word can still be seen in the first seconds after the upgrade, or while the outcome has no live copy.

**Test.** `TrueListingsTest.aRunWhoseTroubleAnEarlyBuildLeftInItsOutcomeHasFailed`, which fails without the fix.

**Cost.** Every new leader reads the outcomes of the early builds' successful runs once, 64 a second.
