# The promises at `462ab015`

An independent review read the changes to the control group, the store, the coordinator, images, batches and sealed replies since `cd85a733`, and audited real processes.
It added D137 to D139 to [the list](../testing/promises/PROMISES.md), the scenarios `stalled_voters` and `stored_again`, and the program `Silos`. It was also the second reader of some changed tests.

## Audits

There were 35 audits on four commits, as changes landed. They had 433 faults, 318 runs and 57,858 results. **None broke a promise.** The four runs that failed were made to run out of memory.
All had seed 84. Six more were stopped within a minute of their start, to take the last fixes in, and were then run on those. "Packs" marks the workload `bills`.

| Commit | Audit | Faults | Runs | Results |
| --- | --- | --- | --- | --- |
| `aa854bd8` | `power_cuts`, after an upgrade from `cd85a733` | 10 | 2 | 50 |
| `aa854bd8` | `power_cuts`, packs, after an upgrade from 0.2.0 | 6 | 3 | 1,071 |
| `aa854bd8` | `stalled_voters` | 29 | 16 | 298 |
| `aa854bd8` | `stored_again` | 4 | 5 | 92 |
| `aa854bd8` | `skipped_objects` | 12 | 16 | 498 |
| `aa854bd8` | `reused_runs` | 12 | 5 | 110 |
| `aa854bd8` | `frequent_kills`, `Silos` | 7 | 3 | 94 |
| `aa854bd8` | `two_processes`, packs | 31 | 6 | 2,662 |
| `aa5bd50d` | `stalled_voters`, on five nodes | 19 | 8 | 150 |
| `aa5bd50d` | `aimed`, `catloss` and `tally` | 14 | 16 | 505 |
| `aa5bd50d` | `restored_in_part`, packs | 1 | 3 | 7,230 |
| `aa5bd50d` | `quick_restarts` | 10 | 15 | 284 |
| `aa5bd50d` | `audited_runs` | 7 | 2 | 50 |
| `aa5bd50d` | `damaged_files` | 6 | 4 | 90 |
| `aa5bd50d` | `dealt_at_moves`, `Silos` and `Orchards` | 5 | 8 | 375 |
| `aa5bd50d` | `back_to_back` | 58 | 3 | 110 |
| `aa5bd50d` | `storm`, collections | 15 | 4 | 46 |
| `aa5bd50d` | `remembered` | 11 | 4 | 80 |
| `aa5bd50d` | `fenced_apart` | 1 | 22 | 434 |
| `760f2fdd` | `three_voters` | 4 | 5 | 970 |
| `760f2fdd` | `allotted_runs`, packs | 10 | 7 | 18,780 |
| `760f2fdd` | `reconfigured` | 11 | 5 | 110 |
| `760f2fdd` | `sick_machines` | 11 | 7 | 240 |
| `760f2fdd` | `lost_group`, packs | 1 | 7 | 3,015 |
| `760f2fdd` | `archived_runs` | 11 | 11 | 223 |
| `760f2fdd` | `suspended_runs` | 14 | 24 | 1,241 |
| `760f2fdd` | `power_storm` | 16 | 5 | 97 |
| `760f2fdd` | `aimed`, the examples | 13 | 25 | 422 |
| `760f2fdd` | `dealt_to_disks`, packs | 7 | 16 | 11,320 |
| `462ab015` | `power_cuts`, packs, after an upgrade from 0.2.0 | 6 | 9 | 5,807 |
| `462ab015` | `stalled_voters` | 32 | 16 | 318 |
| `462ab015` | `stored_again` | 6 | 6 | 116 |
| `462ab015` | `frequent_kills`, `Silos` | 6 | 4 | 122 |
| `462ab015` | `skipped_objects` | 13 | 17 | 546 |
| `462ab015` | `aimed`, `catloss` and `tally` | 14 | 9 | 302 |

## The questions

| Question | By reading | In the records |
| --- | --- | --- |
| Can a leader that is given longer answer or confirm beside its successor? | No. The grace refuses pre-votes and puts off a resignation. A read still asks a majority for its terms, and a commit still needs a majority's logs. | In 18 cuts, no command that began beside the old leader succeeded before the cut healed. None of 1,478 reads lacked a run that had been accepted. Stalls every 2.7 s did not stop an election. |
| Can a blob that is not written again be unsound, or unsynced? | The copy is hashed each time, and is not trusted while its name is unsynced. The hash may come from the page cache, so rot beneath that is no longer mended by chance. | In five rounds 287 copies were spoiled, and each result was intact on a majority after the power cut. Some sound copies kept their inodes, so the new path was taken. |
| Do old folders open whole after the renames? | No tag, position or file name changed. The new encoding of batches is in no data that outlives a build. | Folders of 0.2.0 and of `cd85a733` served the same runs. |
| Does `verify` take an example that went through an upgrade (D31)? | The manifest says `started-again`. | It confirmed all three such runs, and refused each with a result altered. |
| Do images lose the chunks that are stored apart? | Both users of an image with several blobs send them all. | `Silos` gave the reference's bytes through kills and moves. Nothing shows which blobs a restore read. |

**The new judges can fail.** A build that trusted its last reading of a copy broke D138 in its first round, with five results on a minority. An answer that was planted beside a cut-off leader broke D137, and a planted stale listing broke D1.

**The first `stalled_voters` was weak.** Its one reader beside the leader was stuck in a read from before the cut, so no read began there after the election. Two more clients now wait for those moments. Seven of the 18 cuts had the weak form.

**A cost.** All three voters were paused for 1.5, 4 and 6 s in a row. They then took longer timeouts, as designed, and had no leader for 22 s, on a loaded machine.

## The changed tests

| Test | Verdict |
| --- | --- |
| `GatheredRingTest`, `MemoryGuardTest`, `ReturningDiskTest`, the burst in `TasksTest` | Stricter. The old seed or try comes first, with the old limit, and [a pass now fails](tests-that-decide.md). |
| `ManyDetoursTest`, `TwoProcessesTest`, `OpenBugExtensionTest` | Stricter. They have the same assertions, and one outcome. |
| `TroughsTest` | Stricter, since three bounds imply the bound on their sums. |
| `FinancialModuleTest`, `ShortPipelineTest` | As strict. One has a new name, and the other has not changed. |
| The drained lender in `TasksTest` | Stricter, but **it shows less than it seems to.** See below. |
| `LossesInALargeClusterTest.aLossJustAfterACall…` (6 s, now 12) | Rightly changed. The wait only brings the call about, and a new case bounds it from below. `CheckpointSchedulerTest` still has the 6 s between calls. |
| `SpotCheckTest.anyNodeThatKeepsErring…` | Rightly replaced, since it forbade what the manual already allowed. It now lets a machine catch itself while no other has replayed, and a new case ends that at 40 core-seconds. Its mutants were not tried again. |

The drained lender was timed in each seed. In five of the 16 seeds that count as moved, the stalled run moved only in its last half second, and so ended 0.9 to 2.3 s before its calm twin, which had moved early.
The mean loss at the last result is thus −0.83 s, and that bound would hold even if every run lost the whole stall of 0.75 s. The conclusion stands, since the other eleven lose at most 14 ms.
But a run that moves early takes 3.0 to 5.1 s, and one that moves late or never takes 1.9 to 2.6, so the move's own cost may hide the stall. A bound on each seed would decide more.

## What this does not show

Three to six audits shared four to twelve cores with a full test run, and the machine's load was mostly 60 to 200 on 32 cores, so each had few runs.
No cluster had over nine nodes, so nothing that begins at 100 nodes was exercised (D139). Nothing checked that stalled voters keep their leader, or that a worker is given the whole 30 s.
No sealed reply was damaged on purpose, and no disk was known to be large enough for a recovery to read it in parts. Of the new loops in vectors, only those in the jobs ran.
There was no rolling upgrade. Of the list's 155 promises, 80 were not checked. Changes after `462ab015` were not audited.
