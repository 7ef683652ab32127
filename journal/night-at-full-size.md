# `night` and `million` at full size

**Questions that a smaller fleet can't answer.** [Sixty-four machines](night-on-a-small-fleet.md) give each the right work, but not the leader, the hubs or the grid.

1. On 499 one-core machines, does `night` now finish under the standard faults with sick machines, and what does it wait for? Five machines fall sick every ten seconds there, and a cut takes fifty.
2. Is the run without faults slower than the release's there too, and where do its packets and its cores go?
3. On 64 machines of eight cores, where does the time of `million` go, now that it has handovers, the rating and no spilling?

## The first fleets
Both had AVX-512, TLS, round trips of 2 ms plus up to 3 ms, and an eight-core client. Each row is one run, with new nodes and a new cluster's folder, in this order. The harness's scalar sample took 1.5 to 5.0 ns on the 499 machines, and 2.7 on the median one.

| run | build | last result | accepted | first result | longest wait | idle |
| --- | --- | --- | --- | --- | --- | --- |
| `night`, no faults | `34a3c641` | 390 of 402 at 90 s | 14.8 s | 21.3 s | 3.8 s | 49% |
| `night`, standard faults and sick machines | `34a3c641` | 127.2 s, with the right bytes | 7.1 | 27.7 | 7.5 | 57% |
| `night`, no faults | `505b6631` | 74.0 s, with the right bytes | 10.6 | 21.3 | 1.3 | 43% |
| `million`, standard faults, 64 machines | `34a3c641` | 282 of 402 at 260 s | 8.9 | 12.7 | 12.6 | 65% |

- **`night` now gets through,** but the client was stopped at 130 s, before it had heard of the end. Half of all the cores were idle, so packets were not the limit. [Stolen time](stolen-time.md) and [losses among hundreds](losses-among-hundreds.md) say what was.
- **`million` took about twice as long as on earlier fleets.** It was a mistake to run no older build beside it, since this fleet lost 12% of its time to its hypervisors, and its workers had 13%. Each machine sent 55 MB for each result.

## The second fleet
**Questions.** Does leaving out the machines with most stolen time bring the run without faults back to the release's pace? What do the quicker verdicts, the carried checkpoints and the views along the grid gain under faults?

This was another fleet of the same kind, whose samples took 1.4 to 4.8 ns.

| run | build | last result | accepted | first result | longest wait | idle |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | `a0f33812` | 64.0 s, with the right bytes | 3.4 s | 8.3 s | 1.8 s | 41% |
| standard faults and sick machines | `a0f33812` | **228 of 402 at 125 s** | 3.2 | 8.3 | 56.1 | 61% |
| no faults | `505b6631` | 50.4 s, with the right bytes | 2.8 | 5.9 | 1.7 | |

- **The run under faults collapsed.** No checkpoint ever committed, so every replay began at the start, and the gate hardly opened. The group went on computing meanwhile. The client began 6 s late, so its faults came that much sooner.
- **Without faults we were still a quarter slower than the release.** Half of the path waited for a core, and one machine that was never relieved had 14 s of it.
- **The first fleet's slow starts were the harness's.** Its nodes were still warming up. With 140 s to do that, a run is accepted in 3 s by either build.

## `million` beside the release
**Question.** Was the first fleet slow, or has `million` become slower under faults?

It was the fleet. These two runs shared another one, with the standard faults. Both were stopped before their ends, so **their bytes were not checked.**

| build | results at 130 s | later | first result | longest wait | sent for each result | written | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1f080c98` | 197 | 349 at 230 s, which is a pace of about 265 s for all | 16.6 s | 5.8 s | 49 MB | 10.1 MB | 58% |
| `505b6631` | 158 | stopped | 16.9 | 6.5 | 47 | 12.4 | 65% |

The newer build's path was 70 s of network and queues for it, 36 of running, 28 of waiting for a core, 27 of replays and 14 of failovers, in 218. Only three periods are on their way at a time, and each must cross four hops, so the cores can't be kept busy.

## The third fleet
**Questions.** Does a leader that keeps only each host's latest status end the collapse? And does leaving out a sixth of the machines gain more than their cores cost, with faults and without?

This was a third fleet of 499, whose samples took 1.5 to 6.1 ns. The build was `2d16b905`. For the rows with all machines, a change that was not committed raised `Steals.LEAST_NODES` out of reach. Each row is one run, in this order.
Every run that saved all its results had the right bytes. The client exited by itself only in the third, since it was stopped a few seconds after the others' last results.

| run | build | last result | accepted | first result | longest wait |
| --- | --- | --- | --- | --- | --- |
| standard faults and sick machines | `2d16b905` | 125.9 s | 5.9 s | 10.8 s | 15.9 s |
| no faults | with all machines | 71.5 | 6.0 | 10.7 | 3.9 |
| no faults | `2d16b905` | 56.4 | 3.6 | 7.7 | 2.9 |
| standard faults and sick machines | with all machines | 337 of 402 at 130 s | 4.0 | 12.9 | 28.3 |
| no faults | `505b6631` | 67.0 | 3.8 | 9.6 | 3.4 |

- **Leaving out the machines with most stolen time gained in both pairs,** so it stays. Without faults the build was faster than the release here, having been slower on the second fleet. Single runs can't settle that.
- **The collapse did not return in that form, but faults cost as much as on the first fleet,** and the longest wait is twice as long. The run took 2.2 times as long as without trouble.
- **What is left is the leader, and checkpoints.** There were four elections: one for each kill of the leader, one at the first cut, and one 3 s after another. That cut's shards got new owners after 6 s.
  Only three epochs were stored in the first 110 s, at 14, 75 and 110 s, so replays were long. On the path, failovers had 23 s and the work lost with the group 12, of 119.
- **Even the run without faults is twice the target.** Its path waited 23 s for cores, on many machines in turn, while a third of all the cores were idle.

Four runs at once were not timed at this size. The five fleets cost 694 core-hours.

## The fourth fleet
**Question.** Where does each machine's time go at full size, with faults and without: computing, sending, on disk or waiting, and who is last in each period? The critical path follows one chain, and can't say that.

We asked for 600 machines and could have 499. The build was `53732f308`. Without faults the run took 56.5 s, with the right bytes, and [its table](where-the-time-goes.md) answers the question.
**Under faults it failed after 44 s,** with 130 results: a sort of the disks saw one of them begin to drain halfway through, and threw. Java's sort notices that only among 32 or more, so no small cluster had shown it.

## Reuse at full size
**Question.** Do the shares of [the table of reuse](../docs/reuse.md), a treaty's 5 s and the 3% for recording hold for the whole `night`? That takes 32 idle cores for longer than a benchmark may run, so it had one such machine.

The first try found that a tight disk dropped the whole base. The second had room, and [the shares held](what-a-reuse-costs.md).

## The fifth fleet
**Questions.** What do a lighter leader, rarer moves and leaving out the machines with dear wake-ups gain, under faults and without? Should the machines that are left out borrow tasks?

The build was `b72a63a67`, and each row is one run, with the right bytes. This fleet's client was two to three times as slow as the last one's.

| run | last result | accepted | first result | longest wait |
| --- | --- | --- | --- | --- |
| standard faults and sick machines | 75.8 s | 6.7 s | 11.5 s | 6.2 s |
| no faults | 52.7 | 6.0 | 9.7 | 1.5 |
| no faults, and no loans to the machines that are left out | 53.8 | 5.0 | 7.9 | 1.4 |

The first run was submitted 11 s late, so it missed its first fault and met the others sooner. [The coordinator's entry](a-starved-coordinator.md#on-499-machines-again) accounts for its time.

## The last fleets
**Questions.** Does a whole `million` have the right bytes under faults, and do the smaller batches show? On 499 machines, does the gain under faults hold with faults that come on time, and with a fresh seed? Are four runs at once faster than in turn?

`million` ran at `53f242fa2`. We allowed it 290 s, which was too little again: it had 386 of 402 results, a pace of about 300 s for all. We then started all 64 nodes again on their disks. **The run finished, and all 402 results had the right bytes.**
Each machine sent 47 MB and wrote 10.8 for each result. We had expected 43 and 8.5, against the earlier 49 and 10.1, so the smaller batches and checkpoints hardly show. No older build ran beside it, and the fleets before gave 265 and 365 s.

`night` ran at `760f2fdde`, on 499 machines that lost under 5% of their time to their hypervisors, and some of which lacked AVX-512. Each row is one run, in this order.
The runs with seed 1 had its known hash. Those with the fresh seed 40417 all had one hash, the release's run among them, and were not compared with the plain loop.

| run | seed | last result | accepted | first result | longest wait | end known |
| --- | --- | --- | --- | --- | --- | --- |
| standard faults and sick machines | 1 | 71.3 s | 3.8 s | 7.7 s | 4.5 s | 4.3 s |
| four at once, no faults | 1 | 147.2 to 158.3 | 10.6 to 16.5 | 16.0 to 30.2 | 2.8 to 14.2 | 3.0 to 5.8 |
| standard faults and sick machines | 40417 | 70.2 | 3.2 | 6.8 | 14.5 | 5.0 |
| no faults, `505b6631` | 40417 | 40.6 | 3.0 | 6.1 | 1.1 | 4.5 |
| no faults | 40417 | 48.1 | 3.5 | 8.6 | 1.7 | 3.0 |

- **The gain under faults held,** though this fleet was better than the third, so part of it is the machines'. Trouble still makes a run 1.5 times as long.
- **Without faults we were 18% slower than the release here,** as on the second fleet, and unlike the third. We had 7.8 s in waits of over half a second, and it had 2.7. We suspect rounds of moves and the machines that are left out, which may not pay on a fleet with little stolen time.
  The nodes' records of those two runs were too large to gather, so that is not shown. Four runs of the release in turn would take 162 s.
- **The wait of 14.5 s began with a cut that took the leader.** The group was killed 10 s later, before results had begun again. We did not account for it further.
- **Four runs at once took 3.3 times as long as one,** which had another seed. The release had saved 116 of their 1,608 results in 135 s.

The fleets from the fourth on cost 655 core-hours.
