# Holders learn that a result is saved before clients do

**Problem.** A disk knew at once that it had stored a result, but heard only a second later that the control group had recorded it. If the voters went back to a backup in that second, the disk held the same bytes whether or not a client had been told.
A recovery then had to guess from signs of a second history. It [left out a saved result](bugs/last-result-of-a-restored-run-is-left-out.md) when there were none, and [added unsaved ones to a cancelled run](bugs/recovery-adds-results-to-a-cancelled-run.md) when there were.

**Decision.** The leader answers a read only once the holders of its results have synced a confirmation in their indexes (`Confirmations`). A recovery adds what is confirmed, and nothing else to a run whose end it knows.
That replaced stranding, `Departure`, `DiskHistory`, `HistoryFile` and `HistoryKeeper`. All of the following is reasoning.

| option | why not |
| --- | --- |
| A second entry in the log, after the holders have synced | Two commits for each batch, and a run that stops between the two has results of a third kind. |
| Have the holders' `IndexFollower` ask at once | Each such request goes through all results of all runs. |
| Confirm after every commit | Work for nobody while no client is reading. The follower gets there within a second anyway. |
| **A barrier before the answer to a read** | Chosen. Nothing is stored in the ledger, and the run itself never waits. A new leader starts each run that is read from its beginning, and disks that know already write nothing. |

**Whom it waits for.** Every live holder, since the one that does not vote is the one that a restore of the voters leaves. But once a majority of the voters has answered, the rest have 0.1 s, or a paused holder would delay every read until it was suspected.
A holder that is down or can't write is passed over, since results must stay readable with full or missing disks. Its index catches up later.

**Gaps.** A disk is confirmed the batches of which it holds something, so its count of results no longer shows whether it knows more than a restored ledger. It reports those names until the follower has brought them in order (`Extent.outOfTurn`).

**What is left.** If every holder that synced the confirmation is lost or restored, and one that missed it survives, the result is only `unconfirmed` there. That is the loss of a majority of the voters and more, within a second of the save.
A run's end was [added later](bugs/saved-result-comes-back-unconfirmed.md).

**Cost.** A client sees a result one round trip and one sync later. A holder's index names a result three times in place of twice.
