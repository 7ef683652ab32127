# Any reader can suspend deletions

This bug is open.

**Found by** the design of [that suspension](../restores-and-fences.md#deletions-after-a-recovery).

**How it shows.** A reader sends a position that no leader has had. No run is deleted until an operator confirms the holds. Nothing is lost, and the leader logs it.

**Cause.** The leader can't tell a position that was made up from one of a history that its machines have forgotten.

**Options,** by reasoning. None was built.

| option | why not |
| --- | --- |
| Ignore readers. | A dashboard is often the first client after a restore, and the old rule would then [delete a held run](restored-rule-deletes-a-held-run.md). That is the worse bug. |
| Sign each position. | That is a signature for nearly every answer, on a leader that is the bottleneck. And the reader can [leave a position in the witness](reader-can-alter-the-witness.md#left), which the next operator's command passes on. |
| Seal positions with a secret of the leader's. | The restored machines lack the secret of just the leader whose position matters. |

**Test.** `OddRequestsTest.aStateThatAReaderMakesUpSuspendsNoDeletions` is expected to fail.
