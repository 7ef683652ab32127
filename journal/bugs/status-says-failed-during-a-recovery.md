# `status` listed a forgotten run as failed while a recovery added it

**Found by** reading, with [the same fix for a restored run](recovery-shows-a-finished-run-as-failed.md).

**How it showed.** A group that was kept had forgotten a finished run of over 1,000 results. Between the recovery's slices, `status` listed it as failed.

**Cause.** The first slice made the record of a run that was cut short, and nothing told that from one whose end no disk knows.

**Fix.** A slice says whether more follows, and the ledger marks a new run as arriving until the last. While a disk knows more of such a run, the cluster goes on calling it forgotten, as before the recovery.
The mark is in the ledger, so it outlasts an interruption and an election. If that disk is then lost, the run is listed with what it has, and its error asks for another recovery.

**Test.** `TrueRecoveryTest.norIsOneThatTheClusterHadForgotten`, which fails without the fix.

**Cost.** One more field in the log's entry and in the request.
