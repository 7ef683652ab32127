# An independent review of the rating

A model that wrote none of [the rating](one-rating.md) tested it at `4dc07f101`. Real nodes shared four cores with other work, on a machine whose load was 80 to 180, so their times are upper bounds, and each is one trial.

## The new witnesses are safe
A founder's empty replica now counts as a witness once its node has joined again. The note changes only that count, and no floor or fence. It is written after the join's mark is synced, and deleted before any promise. A note that comes back with its disk is an ordinary old disk.

A throwaway search gave three to five simulated voters their disks from the founding, disks with a note, and empty ones, beside power cuts and partitions. Half of its schedules also erased the notes of progress.

| build | schedules | second histories | no leader at the end |
| --- | --- | --- | --- |
| with the change; a founder went back twice in a row 1,780 times, and a note came back 1,174 times | 521 | 0 | 8 |
| before it | 107 | 0 | 15 |
| with it, and one stale disk more than the group bears | 32 | 0 | 15 |
| a control whose surveys are gutted | 95 | 3 | 0 |

The eight are [an older bug that stays open](bugs/reopened-empty-replica-is-no-witness.md). `ClusterSchedulesTest` passed 120 fresh seeds. The audits `founder_rolled_back` and `two_old_disks` broke no promise with seed 9173, but neither restores an empty replica.

## The changed tests
| test | verdict |
| --- | --- |
| `ResubmissionTest` | As strict. It still fails if a known key is logged again. |
| `RebalancerTest`, `SickClusterTest`, and the slowest nodes in `DedicationTest` | They tested what was deleted. `SlowNodeTest` is as strict for a node that is ten or thirty times as slow, but no test shows that a slow node borrows no tasks. |
| The waits in `DedicationTest` and `LinkLoadsTest` | Nothing replaces them. A node that results wait for, as for its link, is no longer relieved for that, and one at 60% of the usual speed is no longer left out. |
| The script for 128 simulated nodes | As strict, since its control now has one more well node. It passed, with 1.08 and 1.06. |
| The script for a fourth real node | Its limits are the same, but its client now shares the slow node's core. **It could not tell:** 1.26, where under 1.2 passes and over 1.4 fails. The runs were cut into 32 shards in place of 25, since the slow node's core counts. |

## Real nodes
A throttled node was stopped for 45 ms in every 50. Every run had the reference's bytes.

| case | what happened |
| --- | --- |
| A follower of three, twice | It was found after about 2 s. A kill of another node beside it cost only time. |
| The leader of three, twice | It lost the lead. Once it was found after 5.4 s, and **once not in 40 s.** |
| One of two | It was found after 13.6 s, in most of which the pair had no leader. It took the shards back when the well one was drained. |
| The only node for twins | It was found in 3 s, and the confirmed run ended. |
| The only node of a build | Its run ended. It was found only **after 51 s,** by an idle test. |
| A worker beside three, slow from 5 s before a run | It was **not found in 20 s.** |
| `bench/run small --sick --nodes 6`, on a later `main`, with another cluster on its cores | Both nodes that were sick from the start were found before the run. Two leaders fell, and both nodes were then **taken for well,** though they were not. We did not find out why. |
| Four busy nodes, with three runs at a time | None was ejected. |
| Three idle nodes, in three spans of 40 s | Each took 5.7%, 5.1% and 4.9% of a core. Those of `505b6631` took 5.7%, 4.8% and 4.9% at the same time. |

## Why slow nodes were missed
Both faults cost only time, and have since been [mended](#the-mends). We logged each report that the leader heard in the worker's case.

1. **The first reports can be lost.** In each of three logged foundings, the leader heard no first report from a node that had joined before it. `SpeedRating.hear` drops a report until the leader has its own first view, and a node repeats one only if its time changes.
   If over an eighth are unrated, they are never asked. They sit on no panel and count for no median. The leader should keep such reports, or ask each unrated node once.
2. **One low reading acquits a node for the whole run.** The worker's net times were 174, 155, 293 and 103 ms, against the leader's 29 to 39. Trials were lost because answers took over a second, and the last reading was under three times the median.
   That test also became the measure of its samples, which were then never late, so it reported nothing more. A node whose time by the clock stays far behind should be tried again.

That worker, like the only node of a build, had one thread for programs and could use four cores, which lowers a net time.

## The mends
Each has a test in `SlowNodesTest`, `SlowNodeTest`, `RebalancerTest` or `FailureDetectorTest`.

| fault | mend | rejected |
| --- | --- | --- |
| First reports are lost. | The leader asks each unrated node after a second, and then ever more seldom. | Keeping the reports that come before its own view. That covers one way of losing them. |
| One low reading acquits. | A node is also doubted at twice the median, if it is five times behind by the clock. It is tried again after 1, 2, 4 s and so on, where it was 10 s. A pass by the net time alone keeps an earlier failure. | Measuring the samples against the net time. Every busy node would then test itself for 4% of its time. |
| Answers came after their trial. | A late answer is held against the panel of the trial that it missed. | A longer trial, which would delay every other verdict. |
| Sick nodes came back after elections. | We found three ways by reading. A new leader had no verdicts until the slow node's own report came, which is the last to come, and gave the old leader's shards to that empty node meanwhile. Its first request then told the node that it was well. And a cluster of six with one suspect had room for one slow node, not two. The leader now tells the other voters its verdicts, and suspects count towards the room. | A flag in the ledger, as before. |
| A machine that is two or three times as slow got a full share. | Its handicap in the test divides its reported times, and multiplies its forecasts and the first deal. On 20 modelled nodes, a first round took 0.24 and 0.36 s with one such node, and now takes under 0.15, where 0.12 is the floor. | Leaving it out, as `Speeds` did. It is still worth a third of a node. |
| A reset was excused only after 0.2 s of quiet. | It is 0.3 s. Twelve rounds of resets on 24 simulated nodes gave no verdict either way, so the test drives one judge. | |

## On 64 rented machines
Those mends then ran `night` with a ninth of its policies, twice with sick machines and the standard faults. From a machine's falling sick to its verdict took 0.8 to 3.8 s, and about 1.5 s on average. The run crawls meanwhile. We read these causes from the logs and the code:

| cause | change |
| --- | --- |
| Trials took turns, so the second of two machines waited up to 2 s for the first one's. | Each node has its own trial, and a `Panel` serves all that it can. It is done when two of three have answered. |
| A trial needed two round trips to a node whose network thread was starved. | The node repeats its test unasked, and both times count. Silence after such an alarm counts too. Three machines had been suspected, had returned without a verdict, and were given shards again while they were sick. |
| Samples stayed 50 ms apart after a late one, and a test could take 200 ms. | They then come five times as soon, and a test stops at 120 ms. A model of a node that is stopped for 45 ms in 50 now raises both alarms within 0.5 s. |
| The JDK reads the process's CPU time in steps of 10 ms, and a sick node gets 10 to 20 ms in a test. One had a net time of 45 ms, was taken for well, and then had one of 192. | `ProcessClock` asks the C library. |
| Busy panels took up to 29 ms where idle ones took 10, so a fast machine with a tenth of its core was barely four times behind. | Two and a half times is enough for a node that is six times behind its own best. |

`SpeedProbeTest` expected one report from a node that is throttled, and now expects the two alarms.

**The calm run had become slower,** 34.6 s against 30.2, in one run each. No well node was ejected. The critical path spent 7 s on one machine, which began with the heaviest region and seven shards of policies, and gave its worker a fifth of the core.
It was relieved in three steps, of which the last came after 17 s, since most other nodes were full too. At `505b6631` the same happened to another machine, and `Bottlenecks` ended it after 8 s.
So that class is back, but as a weight: it doubles a node's slowness, and the one placer decides what moves. It counts only waits for a core, which a move can shorten, so a lone hub is never blamed.

## On those machines again
With those changes, the handover and the quicker gate, one run with sick machines and faults took 62.3 s, where two had taken 79.5 and 80.0. The changes were not timed apart. A machine that fell sick was out of the run after 0.3 to 1.4 s. What that run left:

- **Replays are now the largest cost,** about 1.3 s for each of eight losses. The longest ran on the machines that were slowest anyway, which the placer chose for being empty. Lost shards now avoid the slowest quarter. That is reasoning from one trace, and has not been timed.
- **Two nodes were ejected, and were back within 2 s,** with net times of 68 and 130 ms. They may really have been held up. Each cost a replay.
- **The leader fell sick at the submission, and was found after 3 s,** since idle nodes take no samples. The run was accepted after 7 s. Having the voters sample all the time would cost each 0.6% of a core, and has not been tried.
- **A node that has been slow is slow to be suspected.** Its late answers lengthen its own window, so a pause of one took 3.9 s to find in the earlier runs. The window could be forgotten when the node is rated well.
