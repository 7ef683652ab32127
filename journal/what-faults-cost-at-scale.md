# What faults cost at scale

**Problem.** Under the standard faults, [`night` on 499 machines](night-on-600.md#second-series) took 34 to 54 s, and 69 s of [`million`'s path](million-on-64.md#second-run) were failovers, fetches and replays.
We had only the clients' traces, and laid each fault beside them.

## `night`
| fault | the path waited | results paused |
| --- | --- | --- |
| the busiest book's node is wiped | nothing that the trace names | |
| a pause | 0.9 to 1.0 s for the verdict | 1.5 to 1.7 s |
| the leader is killed | nothing | 1.0 to 1.5 s |
| the cut | 2.1 and 2.6 s for new owners, and once 14.5 s for a fetch | 3.2 s, and 17 s |
| the group's node is killed, 2 s after the cut has ended | 3.6 s for a new owner | 1.9 s |

So the faults of the first 30 s cost the run about a second, and those that follow the leader's death are the dear ones. In the simulator, on 499 nodes, those two took 1.14 and 0.04 s.
It charges nothing for the leader's own code, so we measured that on the real clock. It was three times the usual for the 1.5 s after the verdict, because of **763 entries that each recorded one repaired result**.
Two voters had been replaced, and their successors need a copy of most results. On the machines that falls to one core, in code that has never run there, and up to 256 such entries could be ahead of a recovery's.

| change | measured alone, in the simulator |
| --- | --- |
| Repairs are recorded many to an entry (`leader/MoveBatcher`). | At most 20 entries in place of 408, on 100 nodes. |
| Nodes are revived at most every 0.4 s. | Fifty had returned in 13 entries within a second, whose views took two thirds of the leader's core. |
| Coordinators hear only the latest list of the accused. | Not measured. Each list had cost a placement. |

**The long fetch.** When a cut takes a shard's node and its three holders, as one in twenty does at this size, the run must wait it out. With the earlier fix to `store/Get`, the simulated run goes on 1.1 to 1.4 s after such a cut.
A fourth copy would make that one in 200, for a third more bytes in every checkpoint. We left it at three.

**Question.** On 200 machines, a cut that fell into a run's cold start still took 2.2 s. Is that the judges, the challenge's window, or the new leader's core?

**Tried and dropped.** After a recovery, results wait up to 0.5 s for each host's next report. Reporting at once showed no gain on 400 simulated nodes (0.5 s against 0.4), and would not shorten a run, since objects go on meanwhile.

### Relief, sparing and lending
None of the three had [a measured gain](the-slowest-machine.md). A third of `night` ran on 200 machines at `a90a2448`, without faults, in the order without, with, with, without.

| | seconds | of the path, waiting for tasks |
| --- | --- | --- |
| with all three | 24.9, 25.7 | 0.9, 1.3 |
| with none | 29.2, 25.0 | 10.9, 3.0 |

They gain nothing in a run whose machines are all sound. In the slow run, one machine's tasks were 9.1 s of the path, which is what they are for. The job is judged by its worst run, so they stay. These four runs can't say which of the three earns that.

## `million`
**Hubs took no interims.** The group was killed four times, and each time published again from 7 to 15 periods back. The busiest book was replayed for 1.5 to 2.3 s, though its successor had its checkpoint. We found two wrong decisions by reading.
- An interim had to spare twenty times its cost, as on a node of one core. Four megabytes then needed seconds of work. That factor is now divided by the node's cores, down to four.
- A shard took none while commits came within 250 ms of its checkpoint. A hub waits for its trough, and so tends to be the last. The time now counts from the call.

**Fetches took 1.8 to 3.0 s after three of the four cuts.** A blob came one MiB at a time, in turn with the repairs that the same cut had begun. A run's fetch now asks for eight pieces at once, and a repair for one.
Two searches of one blob could then take it for gone, if one had just learnt of its new holder. A test covers that.

**Checkpoints fell into replays.** A call came 2.5 s after a loss, or at once after a second one. Restored shards then took theirs before their senders' logs had come, so those logs were stored too, three times, over the links that the replay needed.
On 32 machines, half of `million` made three such calls, suspected four healthy nodes, and committed nothing for over 35 s. While a node's inflow since the last commit is over 128 MiB, a call now waits until the replays agree, for 10 s at most, unless memory is short.

**On 64 machines,** the first 82 s of two runs had the new fetches and interims, and also wider windows on links and a heap that was touched beforehand. Fetches were 0.9 s of one's path of 73 s, where they had been 14 of 254.
One killed group replayed one period, and the other ten, for 2.2 s. By our estimate ten periods are only 0.3 s of its CPU, but 420 MB, so a replay is now taken to last as long as its bytes need, if that is longer. That has not been timed.
**The busiest book still replayed for 1.2 and 2.1 s.** Our guess is that its queues are seldom under the 16 MiB of an interim.

**The whole of it** then took 225 s, with a rest of 6 s between rounds. Replays were still 37 s of the path, with those of moves, but failovers 11 and fetches 7.5.
The leaders' logs show the rounds locked to the faults at the worst phase: most calls came 5 to 9.5 s after a loss, a round took 4 to 7 s, and so the next loss met it. The survivors then stored that replay too, the lost shards stayed at checkpoints from before, and the rest began anew.
We first read this as hardly any commits, since partial ones were not logged. A round is now due as soon as a large replay has ended. That is one round for each loss, as before, and by those times it commits 7 to 11 s after the loss. **This is reasoning, and was not timed.**

That change (`ce86130c`) and the estimate by bytes (`c6313963`) were **left out** in the end. A run without them was already at the target's pace, and no machines were left to compare the two.

| not built | why |
| --- | --- |
| Pacing a replay by credit | [It can deadlock a merge](spilling-the-logs.md#what-else-the-heaps-limit-had-bounded), and these replays were too slow, not too fast. |
| Abandoning a round whose survivors would have much to store for the lost | By arithmetic, one node's inflow is less than a new round would store. |
| Letting restored shards join the round that is under way | It would store nothing extra, but changes what a commit means. It is the next thing to try. |

## A worker every 2 s
A silent machine stops the run for a second, and [shorter timeouts would evict healthy nodes](partial-commits.md#why-a-worker-every-2-s-still-misses-15-times). But a run need not wait for the cluster's verdict, since two copies of a shard do no harm.
[Acting on every accusation](successors.md#starting-before-the-verdict) had fed an overload. So judges now warn the leader 0.4 s before they accuse, and a run acts on a warning only after two losses within 7 s, and once for each confirmed loss.

`RentedTimesTest` with 400 periods and seed 1, one run each:

| | time, against 25.9 s | longest wait |
| --- | --- | --- |
| before | 2.21 | 1.7 s |
| **acting on warnings** | 1.81 | 1.4 s |
| that, and a search for moves is put off only once | 1.75 | 1.3 s |
| that, and lost shards go to new nodes as readily as to warm ones | 2.41 | 1.0 s |

New owners now come 0.3 to 0.5 s after the loss, not 0.8 to 1.0. The rest is replays, and shards that crowd onto 16 to 20 of the 24 nodes. The last two rows were meant for that, and gained too little to keep.
With its usual 900 periods, the test gives 1.55, where an earlier build gave 2.39.

On processes, `bench/rented evening --warm-up 12 --faults workers` took 98.6 s at `6ca1a532` and 90.7 s at `d3b6b74e`, with the right bytes. That is one run each, on 24 quiet cores without AVX-512, and we had no time for a calm one.
Both waited for tasks for over two fifths of the path, and results paused for up to 20 s. So cold JVMs and lost tasks still set that row's time, and it has not been shown to meet 1.5.
