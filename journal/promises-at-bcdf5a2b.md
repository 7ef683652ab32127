# The promises at `bcdf5a2b`

An independent check brought [the list](../testing/promises/PROMISES.md) up to the scheduler, the new handling of outages, skipped objects and handovers. It added D122 to D130, rewrote D41, L4, L6 and L20,
and added four audits: `skipped_objects`, `suspended_runs`, `handed_over` and `three_voters`. It was also the second reader of every test that changed since `ea37ee08`.

## Audits

There were 16 audits with seed 53, on four commits, as changes landed. They had 147 faults, 176 runs and 8,724 results. **No result was wrong or lost.**

| Commit | Audit | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `893e4b7b` | `recovered` | 2 | 8 | 152 | nothing |
| `893e4b7b` | `dealt_at_moves` | 5 | 10 | 250 | nothing |
| `893e4b7b` | `skipped_objects` | 15 | 16 | 474 | nothing |
| `893e4b7b` | `fenced_apart` | 1 | 14 | 289 | D64 |
| `893e4b7b` | `suspended_runs` | 12 | 9 | 419 | could not tell |
| `893e4b7b` | `sick_machines` | 11 | 4 | 150 | nothing |
| `893e4b7b` | `dead_and_restarted` | 1 | 8 | 170 | nothing |
| `b7a7119d` | `handed_over` | 17 | 14 | 1,067 | nothing |
| `b7a7119d` | `three_voters` | 4 | 5 | 950 | nothing |
| `b7a7119d` | `skipped_objects` | 11 | 16 | 834 | could not tell |
| `52bf01d4` | `suspended_runs` | 11 | 10 | 294 | nothing |
| `52bf01d4` | `skipped_objects` | 11 | 16 | 498 | nothing |
| `52bf01d4` | `handed_over` | 15 | 12 | 1,010 | nothing |
| `52bf01d4` | `fenced_apart` | 1 | 12 | 243 | nothing |
| `bcdf5a2b` | `storm` | 23 | 4 | 262 | nothing |
| `bcdf5a2b` | `backlog` | 7 | 18 | 1,662 | nothing |

The first `suspended_runs` could not tell, since its one suspended run had saved nothing. Its greedy client now has the highest priority. The second `skipped_objects` could not tell, since Idem made no guess.
The third had a right guess, a wrong one and a lost tape. The two runs that failed in each `suspended_runs` were meant to run out of memory.

## What it found

- **A run on trial loses its place to later runs.** In the first `suspended_runs`, run 4 was on trial while runs 6 and 7, of the same priority and submitter, started in their turn. Run 4 was then suspended, and waited behind them for 100 s.
  By reading, `Scheduler.plan` leaves a trial out of the waiting runs until it is overdue, so it holds up nobody. It costs only time. D41's judge does not count it, since run 4 was not queued when the others started.
- **A client that waits on the side that is being recovered can be refused in the recovery's last moment.** In `fenced_apart` a `submit` had waited for 70 s. It met the new leader before that had caught up with the archive, and exited with 1, 50 ms before
  the recovery returned. The archive's page allows that, and a retry is the remedy. Waiting on would be kinder.

## Changes to the checker

- **`refusable`** excused every refusal by the archive from the start of the first recovery to the end of the second. It now excuses only commands that overlap that recovery, commands from a place that reaches the old group while the cut lasts, and commands in the 15 s in which the sides meet.
  The first narrowing left out the first of those three, which is why `fenced_apart` shows D64 above. That was the checker's mistake: the cluster had not been recovered yet.
- **The queue's order** is judged for each pair of runs. A run may pass another only on trial, which `status` shows also after its end, or if the other has been suspended meanwhile. Equal priorities are compared only within one submitter.
- **D4 is unchanged.** A run whose end only lost disks knew now runs again, but only between the loss and the recovery that has every disk, which was never judged. D128 is stricter than before: a failure in a recovery used to be excused for every run.
- Idem made no guess for the first two forms of `Pricing`. The first explanation, that too much work was at stake, was wrong or not the whole: a publisher that follows from a guess must run, and every desk was one.
  Its cyclic shape now has no desks, and the audit can't tell unless an edited run of each shape has skipped objects.
- `PromiseCheckerTest` passes, and notices its 29 and 30 planted mistakes. Its records are from before the scheduler, so it exercises none of the new judges.

## The changed tests

| Test | Verdict |
| --- | --- |
| `MemoTest`, `OpenGroupBugsTest` (a voter that stayed down) | Rightly changed, but **a guarantee was traded.** A returning voter now serves beside one that kept running. So falsely naming one running voter as destroyed can give two groups, where it used to take a majority. `docs/failures.md` says so, and L9 now does. The waits that remain each have a case. |
| `OpenGroupBugsTest` (four of five voters), the script `a-majority-waits-for-one-dead-voter` | Rightly changed. They asked for a majority to go on by itself, and now for the documented command. They also assert the wait before it, and that the group is kept. The wait is a limit, L4, and was not removed. |
| `OpenGroupBugsTest.aVoterThatIsBeingDroppedStandsInForOneThatDies` | Removed. Three voters now become two only after an hour or a removal, and the manual lists that case as a wait. Two new cases cover the hour before. |
| `NodeBlobs`, `OutageTest`, `OutageTimerTest` | Rightly changed, to the documented wait. The cases that wait now pretend to have worked for that long, and the open bug's limit of 30 s became 25 s. |
| `LostGroupTest` | Rightly changed: runs go on. `loseTheGroup` also deletes a replica, or the group would be kept. |
| `BrokenLinkTest`, `DurabilityTest`, `ChurnTest` | Rightly changed, for the hour for which three voters stay three |
| `MissedRecoveryTest`, `DeletedRunsTest`, `DamagedLogTest`, `RentedMachinesTest` | As strict. Only the staging differs. In the last the lost voter now refuses connections, since a silent one is given 15 s. |
| `QueueTest` | Rightly changed. A higher priority and a probation now suspend a neighbour, and a new case covers the first. |
| `Rivals` | **Weakened, and restored.** It exempted trials from the order, and so never judged a run that stayed after its trial. It now does. |
| `AdmissionPolicyTest`, now `SchedulerTest` and `CrowdingTest` | Mostly rightly changed. **One check was lost, and is restored:** not even a higher priority starts on a full or unknown heap. No unit test now says that a run which was alone fails at once. |
| `SlowNodesTest` | **Weakened, and partly restored.** The case of an election now hands the verdict to the new leader, so nothing covered a leader that was never told. Such a leader used to take the node's word within 0.1 s, and that case now fails: it holds a trial. The new case allows the 1 s of a first finding. |
| `TasksTest`, `LargeValuesTest` | As strict. The runs are longer, to last for as many epochs, and the bounds on bytes did not grow with them. |
| `TasksTest.thatHoldsForLongerTasksToo` | **Weakened, openly, and not restored.** It failed after handovers, and became [an open bug](bugs/burst-of-tasks-is-lent-unevenly.md) with the same limits and seed. Nine of twelve seeds failed before, so its pass was luck. But it is marked `sometimes`, so nothing now bounds that time. |
| `DurabilityTest` (pauses of 20 s) | Rightly changed. Repair now waits out 15 s, so pauses of 5 s would make no surplus to trim. |
| `SkippingTest.aSpotCheckOfAnObjectIsNoLookAtIds` | It came and went between these commits, and no reason is recorded. Its fix, which saves only time, has no test of that name now. |
| `SpeedProbeTest`, `CallAfterLossTest`, `ProgramCacheTest`, `StackWalksTest`, `TaskFunctionsTest`, `ReuseTest`, `OldDisksTest` | As strict or stricter |
| `LongCallTest`, `HeapTripwireTest`, `LoadGaugeTest`, and those that only follow a constructor or the format's number | As strict |
| The scripts `sim-runs-at-once` and `sim-slow-node` | As strict. A call that no longer exists is gone, and the second's control is now a well node. |
| The script `real-slow-node` | Its clients may share a node's core, if there are only four. Trust its times only with five. |
| The script `old-group-serves-after-a-recovery-elsewhere` | Rightly changed. With no archive the recovery is refused, and it then checks that the old group is whole. It stages the old case only with `ARCHIVE=1`. |

## What this does not show

Two or three audits shared four cores with other work, and the machine's load was 100 to 150 on 32 cores. The median `status` took up to 15 s. No audit missed a limit of time, but few runs fitted in each.
No cluster was large enough to allot nodes to runs, or to tell a gate of one round from one of many. Nothing timed how soon a slow node loses its work, or checked fair shares between submitters. Every audit that the table lacks was not run.
