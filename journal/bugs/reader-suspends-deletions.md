# Any reader can suspend deletions

This bug is open.

**Found by** the design of [that suspension](../restores-and-fences.md#deletions-after-a-recovery).

**How it shows.** A reader sends a position that no leader has had. No run is deleted until an operator confirms the holds. Nothing is lost, and the leader logs it.

**Cause.** The leader can't tell a position that was made up from one of a history that its machines have forgotten.

**Options,** by reasoning. None was built.

| option | why not |
| --- | --- |
| Ignore readers. | A dashboard is often the first client after a restore, and the old rule would then [delete a held run](restored-rule-deletes-a-held-run.md). That is the worse bug. |
| Sign each position. | One signature took 1.9 ms in a cold JVM and 0.25 ms in a warm one, and the leader would make one for each batch of results that such a client follows. That is bearable, but helps only a cluster with no archive. Otherwise the reader [leaves a position in the witness](reader-can-alter-the-witness.md#left), and the next operator's command passes it on. |
| Seal positions with one secret that all servers keep. | This is the one left to try, since a seal costs next to nothing and fits a name, in a client's memory and in the witness alike. It needs that secret in the stored format. |

**Test.** `OddRequestsTest.aStateThatAReaderMakesUpSuspendsNoDeletions` is expected to fail.
