# A recovery showed a finished run as failed

**Found by** a tester of the operator's tools.

**How it showed.** A run was going again from a backup when a disk returned that knew its end. During the next recovery, a waiting client was told that the run had failed with 1,727 results. Seconds later it was finished, with 9,000.

**Cause.** A recovery gives the ledger 1,000 results at a time, and sent the run's end with each slice. The first slice stopped the run, as one that was cut short, and a group that is kept serves clients meanwhile. The client does ask whether a disk knows more than the ledger, but by then the last slice was in.

**Fix.** The end goes only with the last confirmed result, or after it, so a running run runs until its record is whole, even if the recovery is interrupted. A client also refuses an end that the ledger has added to by the time it asks about the disks.

A run that the ledger had forgotten [was mended later](status-says-failed-during-a-recovery.md).

**Test.** `TrueRecoveryTest.aRunThatGetsThousandsOfResultsAndItsEndIsNeverSeenToHaveFailed` and `anEndThatARecoveryHasSinceAddedToIsDoubted`. Both fail without the fix.

**Cost.** A client that asks at just that moment must ask again.
