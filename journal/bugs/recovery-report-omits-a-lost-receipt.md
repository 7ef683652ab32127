# A recovery's report said nothing of a lost receipt

**Found by** reading, with [the fix for `status`](status-fails-without-the-receipt.md).

**How it showed.** A finished run whose outcome was on no disk was reported with no `!`, and as `whole` in JSON.

**Cause.** The report looked only at the results.

**Fix.** It says `its receipt is on none of these disks`. The JSON has `receipt_missing`, and such a run is not `whole`. The receipt is [computed again](finished-run-is-not-computed-again.md) if a disk can start the run.

**Test.** `RunsInTroubleTest.aRunWhoseReceiptIsLostIsStillShown`, whose last assertion fails without the fix.

**Cost.** None.
