# Tests that had become weaker, and what became of each

At `0922da71` an independent review listed the tests that had been loosened since `b6d3a6d5`. [An earlier list](weak-tests.md) has the ones before.

| test | now |
| --- | --- |
| The simulator's draw of spills | `Conditions.draw` never spills, so the default has all its schedules again. `SpillSchedulesTest` runs the former schedules of `SchedulesTest` and `PreemptionsTest`, and three programs with large values. The fuzzer's harsh schedules still spill. None failed either way. |
| `TasksTest`, a borrower that stalls | With every node borrowing, the median result and the last are bounded at both sizes of task. The first bound that we wrote for the median was missed by 3 ms of 557, since results come back a loan at a time, so it allows one more task. A new case loses every loan, and a lender that is patched never to take one back hangs in it. |
| `TasksTest`, three seeds that starved a task | They are back, with the conditions that they were found in. No scripted run shows that hang. A shard that has had nothing to lend now offers nothing until its tasks change (`TaskQueue.offeredNs`), so the back-off is not the only guard. |
| `SpillTest` | Left. With slices of 1 ms, one slice logs more than the test's whole limit: the peak was 1,574,400 bytes, and there were 117 commits with spills or without. Logs are spilled between slices, so that tuning tests nothing. The first limit is still that of [an open bug](bugs/spilling-node-waits-for-a-commit.md). |
| `ChurnTest` | It shrinks a cluster to one node again, after removing the dead ones, as the last drain asks. The check of a save takes one disk only if one voter and one disk are left. |
| `LostGroupTest`, the queued run | [Restored](bugs/recovery-fails-queued-runs.md). |
| `RentedMachinesTest` | It has the small run again. With 2,500 periods that had 2,154 results after 50 s, and so ended before a fallback was due. It now has 3,500. |
| `StaggeredCheckpointsTest` | It went with [the mechanism](staggered-checkpoints.md). |
| `PartialCommitTest` | The bound on layers is asserted without a patch. So is the bound on lost holders, with machines that crash. It fails for machines that are only suspected, since the model of the store goes on writing to those. |
| `LeavingDisksTest`, the late submission | It submits a live run with a real plan, and the cancelled one. |
| `StoredOutcomeTest` | Its round trip is `OutcomeCollectorTest.whatThrewIsKeptInAStoredOutcome`. |
| `VectorizedLoopsTest` | Its floor had been raised again, to 340. |
| `HealthTest`, `StandardFaultsTest` | [The tie is fixed](bugs/tied-roll-call-delays-a-verdict.md), and probes share writes again. That showed [another bug](bugs/gossip-dials-out-of-turn.md), which is fixed too. |

## What a second reader found
A tester who had not written them read these changes, and found five rows less strict than at first. `SpillTest` is unchanged. `TasksTest` has no scripted hang, and keeps its open bug's mark.
`ChurnTest` still removes dead voters itself. `PartialCommitTest` bounds the lost holders only for crashed machines, and [two of its workloads grew](bugs/faults-put-off-the-end.md). The run that was only just admitted is staged in `DiskInventoryTest`, and not on real nodes.
