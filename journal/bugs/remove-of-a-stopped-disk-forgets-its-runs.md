# After a change of leader, `remove` retired a stopped disk with the only copies of a forgotten run

**Found by.** A tester of the store.

**How it showed.** A disk returned after a recovery with the only copies of a run, and `status` warned. Its node was stopped, and the
leader restarted. `idem cluster remove`, without `--lost`, then exited with 0.

**Cause.** Only one leader's memory held what the disk had reported, and no report from a node that was down was taken for nothing to report.

**Fix.** The roster keeps an `Account` of each disk. A node that is down is not drained while its disk is on record as ahead. In a cluster
that has been recovered, it is not drained either until a leader has recorded, since the node joined, that its index knows no more than the
ledger, and that each named blob on it has it, or enough nodes that stay, as holders. That covers a neighbour, found by reading: a
returned disk that stopped before repair had recorded it as a holder seemed to hold nothing.

At first a disk was recorded as ahead only at its next survey, some seconds after it had joined, and it could be removed if it stopped and the leader
changed before then. A node now sends a summary of its index as it asks to join, and one entry admits it and records that. An index that can't be read counts as ahead.
`status` warns of every such disk that is down, from the roster, so under any leader.

**Test.** `LeavingDisksTest.aStoppedDiskWithAForgottenRunStaysThoughTheLeaderHasChanged` and
`afterARecoveryAStoppedDiskLeavesOnlyIfItsCopiesWereSeen`, which fail without the fix. For the first seconds,
`aDiskWithAForgottenRunIsOnRecordAsAheadFromWhenItJoins` and `RecoverCommandTest.aStoppedDiskThatIsAheadIsWarnedOfUnderEveryLeader`.

**Cost.** A new field in `NodeRecord` and a new kind of entry, both within format 1, and `Entry.JoinAhead` in format 2. A process's first request to join grows with the number of runs. In a recovered cluster each join costs one more entry,
and a node that stops for good within seconds of joining can be removed only with `--lost`.
