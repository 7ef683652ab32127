# After a change of leader, `remove` retired a stopped disk with the only copies of a forgotten run

**Found by.** A tester of the store.

**How it showed.** A disk returned after a recovery with the only copies of a run, and `status` warned. Its node was stopped, and the
leader restarted. `idem cluster remove`, without `--lost`, then exited with 0.

**Cause.** Only one leader's memory held what the disk had reported, and no report from a node that was down was taken for nothing to report.

**Fix.** The roster keeps an `Account` of each disk. A node that is down is not drained while its disk is on record as ahead. In a cluster
that has been recovered, it is not drained either until a leader has recorded, since the node joined, that its index knows no more than the
ledger, and that each named blob on it has it, or enough nodes that stay, as holders. That covers a neighbour, found by reading: a
returned disk that stopped before repair had recorded it as a holder seemed to hold nothing.

Left: the warning in `status` still ends with the leader that heard the report. In a cluster that was never recovered, a disk that is
ahead is recorded so only at its next survey, some seconds after its report.

**Test.** `LeavingDisksTest.aStoppedDiskWithAForgottenRunStaysThoughTheLeaderHasChanged` and
`afterARecoveryAStoppedDiskLeavesOnlyIfItsCopiesWereSeen`, which fail without the fix.

**Cost.** A new field in `NodeRecord` and a new kind of entry, both within format 1. In a recovered cluster each join costs one more entry,
and a node that stops for good within seconds of joining can be removed only with `--lost`.
