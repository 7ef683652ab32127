# Tests that became looser after 0.2.0, and bugs that left the list

An independent review listed the tests that had been loosened, and the known issues that had become limits in the manual. A reader who had written none of those changes then gave these verdicts. [An earlier page](restored-tests.md) has the ones before.

A *plant* is a fault that was put into a copy of the product, to see that the test fails. A verdict that names no plant and no run comes from reading.

## Bugs that had left the list

| name | now |
| --- | --- |
| `too-many-stale-disks`, `two-machines-go-back-whole`, `recovery-forgets-holds-and-cancels`, `csv-grouped-thousands-pass-for-decimals`, `a-majority-waits-for-one-dead-voter` | They had been [listed again](the-known-losses.md), and their tests assert the right behaviour. |
| `found-left-on-begins-a-second-cluster` | It is part of `restored-cluster-serves-a-new-client`, which had no test of it. `WorkerNodeTest.soDoesOneThatNeverReachedIt` is back, as an open bug's, and the README names the case. |
| `old-group-serves-after-a-recovery-elsewhere`, `recovery-cannot-fence-a-cut-off-majority` | They are `false-destroyed-gives-two-groups`, whose test has the first one's staging. Its row and line now name a voter that is started again, too. |
| `old-holds-go-by-the-clock` | The loss is fixed. The price is listed as [`deleted-run-comes-back-held`](bugs/hold-released-before-the-upgrade-revives-a-run.md#why-it-stays-open). |
| `dropped-voter-cannot-stand-in` | It is listed as [`pair-bears-no-loss`](bugs/dropped-voter-cannot-stand-in.md). |
| `returning-disk-still-halts-the-group` | The rest is listed as [`returning-disk-halts-with-a-wrong-clock`](bugs/second-restore-lets-a-disk-halt-the-cluster.md). |
| `slow-link-never-seats-a-voter` | The rest is listed as [`slow-or-far-link`](bugs/slow-link-never-seats-a-voter.md). |
| `starved-voters-hold-elections` | The wait after longer stalls is [fixed](bugs/stalled-voters-wait-out-their-timeouts.md). |
| `run-waits-for-a-lost-checkpoint` | [Fixed](bugs/run-waits-for-a-lost-checkpoint.md). |
| `half-done-tasks-overflow-the-restore` | The rest is [fixed](bugs/half-done-tasks-overflow-the-restore.md). |
| `half-done-tasks-fail-a-run` | It does not show. `HalfDoneTasksTest` had failed in 3 runs of 11 under overload. It passed 12 of 12, six at a time on four cores, on a machine with a load of about 200. At the old rate that happens once in 45 tries. |
| `moving-lender-loses-a-stall` | It does not show. See `TasksTest` below. |

## Tests

| test | verdict | how we know |
| --- | --- | --- |
| `HandoverTest`, 8 schedules for 12 | It has had 12 again since `12904d8d7`. | |
| `RestartMarkerTest`, a voter beside one that was cut off | **Restored** word for word. The product waits there again. | It fails if any running voter vouches for another. |
| `OpenGroupBugsTest`, a voter that stayed down for its lease | **Restored** in `ThreeVotersTest`, with the running leader and just 15 s. | It fails with the same plant. |
| `ThreeVotersTest` and `continuing.py`, a long stop beside a dead voter | Rightly changed, since [no rule gives both](bugs/one-false-destroyed-gives-two-groups.md#no-rule-ends-both). An open bug's test asks for it. | |
| `AmbiguousCsvTest`, `DeletedRunsTest`, and `OpenGroupBugsTest` on dead voters and restores | They had been restored, as open bugs' tests. | |
| `WorkerNodeTest`, `HoldsOfVersion020Test` | **Restored** as open bugs' tests. | Each fails with its symptom. |
| `RentedMachinesTest`, the silent voter | **Restored** beside the one that refuses connections. It passes its 15 s first, and has the same limit of 3 s. | Both fail if an offer to a suspected spare is not given up. |
| `SickClusterTest`, 40 periods for 100 | **Restored.** | It passes. |
| `SlowNodeTest`, 3 results for 10 | **Restored** to 10. | It passes. |
| `SlowNodeTest`, a node 10 times as slow for 30 | The first form was wrong. With two of five shards back on such a node, a run saves 9 results in 120 s, so 10 in 60 s can't be had. It now asks for 10 at a tenth of the speed, and 2 at a thirtieth. | The first form was run, and failed. |
| `SlowNodesTest`, 300 nodes for 1,000 | It holds. Another case has 1,000 nodes, and bounds the return from both sides. | |
| `TasksTest`, the drained lender | **Stricter.** Three quarters of the seeds that moved must each lose under a quarter of what a run without tasks ahead loses. | See below. |
| `ManyResultsTest`, a rotten pack | It holds. There every copy is destroyed, and the error names the results. `RecomputingTest.soDoesOneThatHasLostAPack` has the recomputation, with every byte. | |
| `LinkLoadsTest`, waits for a link | **Restored,** and it fails. It is [an open bug](bugs/node-with-a-slow-link-keeps-its-shards.md). Its half on replays passes. | It passes once waits for the network count. |
| `DedicationTest` and `RebalancerTest`, five cases on slow nodes | `SlowNodeTest` has the three on a node that is ten times as slow, on whole nodes and with shorter limits. `ChosenMachinesTest` has the one on the slowest machines, and `BottlenecksTest` the one on waits for a core. | |
| `VectorizedLoopsTest`, over 25 loops for 40 | **Restored** to 40 for the widest vectors. The 25 stays only for the run that gives up kernels which don't pay. | The counts are 60 with either width, and 37. |
| `SkippingTest.aSpotCheckOfAnObjectIsNoLookAtIds` | Rightly deleted, since it could not see its bug. `aSpotCheckOfTheBaseMakesNoObjectSeemToLookAtIds` replaces it. | With that bug planted, the old case passes, and the new one fails. |
| `AdmissionPolicyTest`, a run that was alone | It holds. `ShortageTest` now checks every row of the table by which such a run fails at once. | |
| `archiving.py`, `fencing.py` | The excuse for a refusal during a recovery was taken out in `f5b8d9421`. | |
| `ChainTest`, a full node | **Weaker, and replaced** by `GatheringTest.onceItHasFilledThatNodeTheSameLeaderDoesNotGatherItAgain`. | If `MemoryPolicy` tells the rebalancer nothing, that case fails, and the class's other 22 pass. |
| `SmallRunsTest`, the run that an outline leaves out | **Restored.** Each run's serial must be there. | It passes. |
| `ThrowingDutiesTest`, repair that throws for ever | Rightly changed. The run must still end, and the other duties go on, while it throws. Only the settling waits for a sound repair, and nothing else could make the missing copies. | |
| `DedicationTest`, a lost hub's node that sheds 2 s later | Rightly changed, since a search at once moved shards in their replays. Both sides of the 2 s are now asserted. | It fails with a wait of 3 s. |
| `LinkLoadsTest`, moves after 17 s for 19 | As strict. The window is still 2 s wide, and ends sooner. It came from a timer, and now comes from a price. | It fails if a new run has no round to its name. |
| `BottlenecksTest`, 17 results for 15 | Rightly changed, since a round now has a price. It is 0.2 s later, and bounded from both sides. | It fails if the usual share is 0.08 for 0.06. |
| `BottlenecksTest`, a node that does not soon get its load back | **It passed without the penalty,** since the price keeps moves away too. A new case gives out a lost node's shards. | That one fails without the penalty. |
| `TraitMeterTest`, five reports for four | **Restored** to four. | It fails if a change of 8% is news. |
| `StealsTest.onlyANodeThatIsClearlyWorseTakesAnothersPlace` | **Replaced** by `ChosenMachinesTest.onlyMachinesThatAreClearlyWorseTakeTheirPlace`. | It fails if laggards are never emptied. A least lag and the price each keep the nearly equal in place, and it fails without both. |

## The drained lender

A bound on each seed [had been asked for](promises-at-462ab015.md#the-changed-tests). We timed 20 seeds, with a stall that costs a run 0.51 s if it has no tasks ahead.

| | the last result | the median of the last 15 |
| --- | --- | --- |
| No drain | −0.43 to +0.69 s | −0.43 to +0.55 s |
| A drain, in the 17 seeds that moved with and without the stall | −2.36 to −0.01 s | −2.05 to +0.14 s |
| The upper quartile of those | −0.13 s | −0.13 s |

Even with no drain, one seed's noise is as large as the stall, so a bound on each would pass or fail by luck. The mean was no better: four seeds gain over a second by moving late, and would hide a loss in all the others.
The upper quartile has neither flaw. Had every run lost the 0.51 s, it would be 0.38 s, against a limit of 0.13.

## Commit `066ed0d49`

It loosens no assertion. Each of its cases fails with a plant.

| case | plant |
| --- | --- |
| `ReportsTest.theyAreNotRefusedWhileTheyStayWithinTheValue` | An unstated rule is always refused. |
| `LossesInALargeClusterTest.soItDoesForTheVerdictOnAnAccusedOwnerAfterAWrongGuess` | An accusation is no doubt. |
| `noRoundOfMovesBeginsJustBeforeACall` | A call is never imminent. |
| `ChosenMachinesTest.thoseAreExactlyTheWorstSixth` | A seventh is left out. |
| `aClusterThatCountsAsSmallUsesEveryMachine` | Every cluster counts as large. |
| `aNewLeaderWaitsBeforeItMovesShardsOffThem` | A new leader neither waits for a result nor counts a round. Either alone suffices. |
| `machinesThatHaveJustBeenEmptiedStayOutForHalfAMinuteThoughTheOthersFill` | They are not kept out. |
| `DedicationTest.itKeepsThemIfNoOtherNodeHasRoom` | A shard may go to another hub's node. |
| `LinkLoadsTest`, `BottlenecksTest` | As above. |

The same commit reworded seven promises to fit the product, and five of them became narrower: D27, D55, D106, D129 and D139. Each says so, and none gives up a right answer or a saved result.
But D106 had promised a refusal before anything runs. That was changed, and not fixed.

## Tests that the fixes after 0.3.0 changed

The same reader checked these, by reading.

| test | verdict |
| --- | --- |
| `LongCallTest`, `WithheldResultsTest`, `PackedResultsTest`, `DivergenceTest` | As strict. They watched the gate through a publisher that no replay had touched, which is now rightly let through. It now replays too, under the same assertions. Both open bugs' cases kept their staging. |
| `OutageTest`, `OutageTimerTest`, `RecoveryCostTest` | Rightly replaced, since they asserted the wait that was the bug. The new wait is bounded from both sides, at 3 and 6 s, and a return must give the very same checkpoints. |
| `LocalRecovery`, `NodeBlobs` | A run may now go back sooner, but only if it keeps the commit. Giving one up is excused only if it is gone, which is stricter. |
| `LossesInALargeClusterTest` | Two cases went with the guess that they tested. A third now asserts that an accused owner keeps its shards. |
| `TaskQueueTest`, `DraftLockTest` | Rightly changed, since each asserted the bug. The order is still exact, and the first writer's bytes must be whole. |
| `RoutingTest`, `TransportTest`, `PermissionsTest`, `StateFetcherTest`, `DamagedInputTest`, `KotlinAdviceTest`, `recomputing.py` | As strict. They follow a new name or field, or cover more. |
