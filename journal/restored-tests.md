# Tests that had become weaker, and what became of each

At `0922da71` an independent review listed the tests that had been loosened since `b6d3a6d5`. [An earlier list](weak-tests.md) has the ones before.

| test | now |
| --- | --- |
| The simulator's draw of spills | `Conditions.draw` never spills, so the default has all its schedules again. `SpillSchedulesTest` runs the former schedules of `SchedulesTest` and `PreemptionsTest`, and three programs with large values. The fuzzer's harsh schedules still spill. None failed either way. |
| `TasksTest`, a borrower that stalls | With every node borrowing, the median result and the last are bounded at both sizes of task. The first bound that we wrote for the median was missed by 3 ms of 557, since results come back a loan at a time, so it allows one more task. A new case loses every loan, and a lender that is patched never to take one back hangs in it. |
| `TasksTest`, three seeds that starved a task | They are back, with the conditions that they were found in. A shard that has had nothing to lend now offers nothing until its tasks change (`TaskQueue.offeredNs`), so the back-off is not the only guard. `StarvedTaskTest` scripts the hang: its run ends with either guard, and not with both patched out. |
| `SpillTest` | Its tuning is left. With slices of 1 ms, one slice logs more than the test's whole limit: the peak was 1,574,400 bytes, and there were 117 commits with spills or without. Logs are spilled between slices, so that tuning tests nothing. The first limit [holds again](bugs/spilling-node-waits-for-a-commit.md). |
| `ChurnTest` | It shrinks a cluster to one node again, after removing the dead ones, as the last drain asks. The check of a save takes one disk only if one voter and one disk are left. While it waits, it removes a dead voter only from an even group with no spare, which [is meant to keep it](../docs/internals/failure-detection.md). Every other group must mend itself. |
| `LostGroupTest`, the queued run | [Restored](bugs/recovery-fails-queued-runs.md). The run that was only just admitted is staged on real nodes, by stopping their coordinators' loops. That case fails if `RunStart` takes such a run to have begun. Its first version also expected the run to keep its number, and failed once in two tries. The manual says that it may get a new one, since only a queued run is synced to the indexes before its client is answered. |
| Random requests | `MalformedRequestsTest` also sends them over TLS, while links are slow and reset, and while a leader is cut off, killed and started again. That is three nodes with sound disks, where the audit had more faults. |
| `RentedMachinesTest` | It has the small run again. With 2,500 periods that had 2,154 results after 50 s, and so ended before a fallback was due. It now has 3,500. The run of 2,500 is a case of its own, which asserts that it is too young for a fallback near its end, and that it outlives the same loss. |
| `StaggeredCheckpointsTest` | It went with [the mechanism](staggered-checkpoints.md). |
| `PartialCommitTest` | The bound on layers is asserted without a patch. So is the bound on lost holders, for machines that crash and for suspected ones. For those the model of the store must be told to stop writing to them. These cases are now `ManyLossesTest`. The [two workloads that grew](bugs/faults-put-off-the-end.md) run at their former sizes too, without the quota of partial commits, which they had met only through a bug. |
| `LeavingDisksTest`, the late submission | It submits a live run with a real plan, and the cancelled one. |
| `StoredOutcomeTest` | Its round trip is `OutcomeCollectorTest.whatThrewIsKeptInAStoredOutcome`. |
| `VectorizedLoopsTest` | Its floor had been raised again, to 340. |
| `HealthTest`, `StandardFaultsTest` | [The tie is fixed](bugs/tied-roll-call-delays-a-verdict.md), and probes share writes again. That showed [another bug](bugs/gossip-dials-out-of-turn.md), which is fixed too. |

The checker's rows of that list have [a page of their own](restored-checks.md).

## The ten passages of the documents

| passage | now |
| --- | --- |
| D43 and `restored_in_part` | Restored. The exception and the known issue are gone, and `restored_beside_a_voter` keeps a voter's disk. |
| L18, an interrupted recovery | Restored, and tested in `LostGroupTest`. |
| A deleted run's first try | [Fixed](bugs/first-try-of-a-deleted-run-returns.md), but for runs that version 0.2.0 accepted. |
| The moving lender | See `TasksTest` below. |
| U4 and D7, `one_stays_down` | **Not restored.** The first conditions were not repeated, and [the cause can't be shown any more](unexplained-events.md). |
| A machine that goes every 2 s | **In part.** `RentedMachinesTest` replaces a worker every 2 s, and allows no lost checkpoint. The manual's sentence is about a cluster that is also overloaded severalfold. That is untested, so the sentence stays. |
| The length of a replay | **Not restored.** It was a trade for speed, and the manual states it. `CheckpointSchedulerTest` holds the scheduler to the stated bound, which is not absolute. |
| D76 | Restored. The manual's exception is gone. |
| L20 | The wait is 90 s for a young run, and `bare_majority` checks U4. |
| D21 and D46 | Restored, as retired sentences with an audit of two builds. |

## A second reading of later changes
An independent review read each change to these tests since `0922da71`. A verdict comes from reading, unless it says what was run.

| test | verdict |
| --- | --- |
| `OddRequestsTest` | **Weaker, and restored.** Once nodes wired clients' submissions, even its sound one was refused, as a run showed. So three refusals proved nothing. Each now asserts its reason. Odd states still reach a node, with the role `node`. |
| `DeletionsTest` | **Weaker, and restored.** A deleted run's identity was judged only by `IdentitySeed`, and nothing showed that a leader asks that. `OddRequestsTest.norSubmitsADeletedRunAgain` does. The case of old holds moved to real disks, in `HoldsOfVersion020Test`. |
| `StaticsInLoops` | Stricter about copies. The old count of iterations was of the faulty optimisation. Asserting even its first half fails, with 0 for 1,000: the loop now stays scalar until it has its copy. That costs only speed. |
| `ImageFilterTest` | As strict. With the node's wiring patched out, `SubmittersWordTest.noNodeLoadsAFieldThatNoConstructorWouldSet` gets "-1 ns", and that class's other six cases fail too. |
| `CrashLoopGuardTest` | As strict. It asserts exact counts, and `RestartedNodesTest` has both sides of each threshold. |
| `StuckThreadTest` | As strict. Its steps moved into a method, and it gained a case. |
| `SharedTasksTest` | Stricter, since it had no timeout of its own. |
| `NeglectedReplicaTest` | As strict. Only the staging is repeated, and only if no sender was killed. A survey that fails can't pass it. |
| `Redirections` | As strict. The probe has one more instruction, and its threshold is one higher. |
| `OutageTest`, `NodeBlobs` | As strict, for a wait that was shortened on purpose. A young run no longer waits 170 s. The new wait is bounded from both sides, and an old run's is as before. |
| `EarlierReadingsTest` | The old refusal was wrong for a run that ended after an upgrade. Another file and another setting are still refused. |
| `CertificatesTest` | As strict. The revoked reader moved to real nodes, in `MissedRevocationTest`. |
| `bare_majority` | Stricter in each round, since the run must end in three minutes. Fewer rounds fit in an audit. |
| D6 | As strict. What failed before now fails or gives "could not tell", and never passes. |
| `trimmed` | Stricter. It keeps its old bounds, and adds one for every result. |
| `SafeguardsTest` | Stricter by an assertion. A method moved unchanged. |
| `ChildrenInPartsTest`, `ReplicationPolicyTest`, `ResultIndexTest`, `DeadValuesTest`, `OpenMemoryBugsTest`, `TwinTest` | Stricter. Each lost the mark of an open bug, and no assertion. |
| `PagedGraphTest`, `ReceivingShard` | As strict. They pass on a list of blobs in place of one. |
| `WiringUploadTest` | As strict. The deleted case asserted a limit that is gone, and the other keeps its 256 MiB. |
| `WorkerNodeTest` | As strict. It finds its worker by role. The part of an open bug that was fixed has a case, and so has the rest. |
| `ReturningDiskTest` | As strict. The first staging is the same, and the new cases add to it. |
| `BlobFolderTest` | The deleted case asserted one remedy for an open bug, and another was chosen. `RepairerTest` asserts the effect, that the upload leaves a full disk. |
| `StandardFaultsTest`, the pipelined job | The old demand for six timed faults was wrong, since a quicker job ends before the sixth. But the longer job no longer has a fault near its end among the timed ones. **The old workload is back,** as `ShortPipelineTest`, with the same seed and limit, and at least five timed faults. It had six, at 1.93 s each, so the former test would have passed too. |
| `TasksTest`, the mean of twenty seeds | One schedule was shown to be noise, so a mean is fair. **But it was weaker,** since the lender moved in one seed of a hundred. A new case drains the lender, and the bug stays open. |
| `TroughsTest` | As strict on average, and weaker for its first seed, whose 0.51 now passes a limit of a half. It has no faults. By its author's figures the mean was 0.41 before and after, so the engine is no worse. Without the mechanism the ratio is 1. |
| `SpillTest` | Stricter. The first limit holds for the whole run again, without the mark of an open bug. |
| `OldBugsTest` | As strict. A planted bug also takes out the later fixes that would hide it, and its control has the same patches. Another patch followed its method. |
| `TrueRecordsTest` | As strict. The 8 s only cut an expected hang short. The case now has the class's usual 60 s, and must end. |
| `RestartedNodesTest` | Stricter than the open bug's case, with one restart for two. The old staging contradicted `afterFewerItGoesOn`. |
| `UnfollowedWaitsTest`, `DivergenceTest`, `OpenGroupBugsTest`, `KilledRunTest` | Stricter. Their old cases lost their marks, and kept their workloads. |
| `WithheldResultsTest`, `SlowVotesTest`, `WiringInputTest`, `AbsentDiskTest`, `QuarantineTest`, `ReplayedStretchesTest`, `FolderFormatTest`, `OtherFormatTest`, `PermissionsTest` | As strict. Their old cases are unchanged, or follow a new format or request. |
| `MembershipTest` | As strict. It waits for the moment that a sleep only guessed. |
| `ModuleRulesTest` | Two more classes may touch the real machine. Both watch the real heap, as `MemoryGuard` does. |

## A third reading
Another independent review read these, and ran the classes on real nodes twice.

| test | verdict |
| --- | --- |
| `RelayedLogTest` | As strict. Its harness moved to `RatisGroup` with the same patience, and the one fault that was added there is off by default. |
| `PartialCommitTest`, `ManyLossesTest` | Stricter. Three cases moved with their workloads and assertions, and two were added. |
| `ShortPipelineTest` | As strict, together with `StandardFaultsTest`, which still demands six timed faults. It has the old workload, seed and limit. |
| `UntrustedDisksTest` | As strict. Only the padding differs, and each case still waits until the log is trimmed. |
| `SecondFoundingTest` | Stricter. The second cluster must still serve nobody, and the recovery must now keep the first one's run. The old case expected the sound disk to be turned away, which was the bug. |
| `HeapTripwireTest` | Stricter by a case. The others keep their sizes and times. |
| `TrueRecordsTest`, the held sender | As strict about the verdict and the heap. Its limit, now 170 s for 60, only cuts a hang short. |
| `TrueRecoveryTest`, the unmounted disk | Stricter about the refusal, which must name the disk. **Narrower in two ways,** which [the fix states](bugs/key-starts-a-second-run-beside-a-replaced-disk.md): the cluster must have been recovered before, and an unrelated key need pass only after the next recovery. |

The three passages above stay as they are. The first needs `a-majority-waits-for-one-dead-voter` to be fixed, and the second `overloaded-replays-never-catch-up`. The third would take another schedule of checkpoints.
