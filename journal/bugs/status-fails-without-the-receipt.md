# `status RUN` showed nothing if the run's receipt was lost

**Found by.** An independent review.

**How it showed.** After three disks of six were lost, `status 1` exited with 1 and named only a blob.

**Cause.** It fetched the outcome before it printed anything.

**Fix.** It prints the rest, with a warning. `results` and the dashboard carry on without any blob that is gone, and not only one
that has no holder on record. The report of a recovery [names it too](recovery-report-omits-a-lost-receipt.md).

**Test.** `RunsInTroubleTest.aRunWhoseReceiptIsLostIsStillShown`.

**Cost.** None.
