# A small run on a large cluster

**Problem.** One audit kept failing on time: `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many`. A third of the links are cut, five
runs share 50 processes on 32 cores, and each must end within 90 s. One is a ring of 36 stations that needs 15,000 hops, one after another, and
reports every 432. It needed 15 to 28 s for its first report, and then about 3.5 s for each of 23 more.

**How far to trust this.** Each row below is one run of under a minute, on the shared VM, whose speed drifts by a third. The search for detours also changed between rows.

## First guess: finding the detours

We logged every search. Half of the ordered pairs lost their usual path, and since a scout must come back the way it went, a detour of three hops
that is drawn at random works about once in eleven times. `Trails` now remembers the paths that have worked both ways, and a search
extends those that end beside its peer. With that, 1,282 searches succeeded in the first 3 s, in 0.4 s on average.

Our first version always offered the four shortest, and so the same four failures in every round. They are now drawn. One pair still needed
13.6 s, for a node with hardly any sound links. **The first report came after 9 to 15 s, and the pace after it did not change.** We kept the trails.

## Second guess: the time of a hop

| change | seconds for a report |
| --- | --- |
| none | 3.4 to 3.6 |
| no pacing of writes | 3.9 |
| no grid, so about half as many hops | 3.9 |
| epochs 10 s apart, not 1.5 | 4.1 |
| compilers, disks and workers at a lower priority than the network's thread | 4.2 |
| only the quick compiler, for everything | 2.0 |
| only the quick compiler for Netty and the links, with a tenth of the wait for it | 3.5 |
| huge pages | 2.7 |
| huge pages, one timer for all runs, and workers given first to the run that has had least (`FairPool`) | 3.8 |

The last row's changes stay, since each removes work or a wait by reasoning, but **none showed a gain here**. The quick compiler alone would ruin real
arithmetic, and may have been a fast minute of the VM.

So it was not one cause. A hop makes about 18 packets, for children, their replies, subscriptions and acknowledgements. Every waking of a thread
in these cold, crowded JVMs took about 200 µs, and four such runs fill the machine. Subscribing late would, by a count on paper, save a tenth of the packets. Keeping a first child
on its parent's shard would save nearly all, but would run a program that spawns one heavy child for each request on one core.

## Chosen: don't spread it

The ring's shards used 2% of each node. `Huddle` moves such a run onto one node, where it has no packets to wait for. In the first trial a report
took 0.7 to 1 s there, and the ring ended 52 s after the cut. In the simulator, `stencil` on 20 nodes with slow links is over three times as fast as on 15, where it does not huddle.

- **It is a trial, with a term.** A huddled run keeps its one core busy, so its load no longer says whether it would be better spread. It is spread again after 15 s, and
  then after twice as long each time, or at once if it serves fewer requests than before.
- **It must not fail a run that would have succeeded.** A program may chat for a while and then fill the cluster's memory. So `Backlog` counts all that a huddled
  run allocates, and stops it at an eighth of the heap until a checkpoint has shown its size.
- **Only from 16 nodes** ([later seven](processions.md#huddles-from-seven-nodes)). That is a choice, not a measurement. It also leaves the simulator's usual schedules and the smaller audits testing runs that are spread.

**What an independent review found** in the first version. We judged a run's size by its checkpoints, which store zeros as nothing and repeats once, so 80 MiB of empty
tables huddled. Images now say what they take in memory. And the node was chosen by the plan's hash, so all runs of one program chose the same.

**When the guard is not enough.** An object can take much of a heap in one request, between two looks. We weighed three answers. A lower limit only moves the line. Giving the node a new host for the run
would keep its room, but that host must not start the old incarnations. So the node withdraws from the run for good, the coordinator treats its shards as strays, and the run never huddles again. It
costs one node of at least 16. A second review found three holes in our first version: the withdrawal itself allocated before it was recorded, which could hang the run; a node that filled up while the run was
being spread still failed it; and so did a lack of memory that came wrapped in another error. That review's `Sluices` fills a real node on purpose.

**Weak.** That seed now passes, but 11 of its 27 runs huddle, so it tests detours less than it did. A ring on a smaller cluster, or with a large state, is as slow as
ever, and [such rings outlasted the same limit](auditing-the-promises.md#at-0c372cd) on a machine that was overloaded. A huddled run that turns to many cheap requests stays on one node until its term ends, which is up to two minutes.
