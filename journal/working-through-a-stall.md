# Working through a stall

**Problem.** In the main job a period's claims need an index that comes from all the claims of two periods before. So while a
fault held up one node, every other stopped within two periods, and the same happened, on a smaller scale, whenever any
node was slow for a moment. But sampling is nearly all of the work and needs no index. A plain C program of the job's shape
took 107 s under stalls of 5 s, and 56 s when it could sample 100 periods ahead. Idem had no way to say that work could wait.

## How a program says so

| option | verdict |
| --- | --- |
| A child for each policy, which samples for it | Measured on 64 one-core VMs, on a ninth of `night` without faults: 154 and 177 s against 105 to 134. Children live on other nodes, so packets doubled, and their queues were stored again in every epoch. Having children yield to all else gave 171 s, and with no order among them the first result took 32 s. |
| A priority on a request or an object | Not built. An object serves in one order, so it could not claim for one period while it had assessments for later ones queued. |
| *Chosen: `Idem.task`,* a pure function of a value | It needs no channel, no history and no commit, and can run in any order. |

**Every task is run, even if nobody reads it.** Lazy tasks would save that work, but one that ran out of stack would then fail
a run only if a node had found time for it. **A task can't wait or start another.** Otherwise it would need the identity and
the deadlock reports of an object, and children already offer that. **It is in no history:** its argument follows from its
caller's history, and its result shows in whatever is done with it.

**It stays in its shard.** A pure task could run on any worker, beside its shard. But a checkpoint would then have to stop it
first, and there are already several shards for each core. This is only reasoning.

## When it runs

- *A task's age is the number of its future,* and not a time. By reasoning, a clock is wrong just when it matters: the tasks of
  a restored shard are the ones that everybody waits for, yet they were started last. Objects that start tasks at different
  rates are ranked unfairly, which costs nothing until somebody waits, and then the task is promoted.
- *A future that is put in a message is promoted too,* since its shard can't see who waits for it elsewhere.
- *Awaited tasks have an account of their own.* A shard holds a book together with its policies, and would otherwise be too heavy
  to get the core when claims came.
- *Polls are spaced by time.* A turn of the job's outer loop takes 20 µs, so the usual 256 turns between looks at the clock
  would be 5 ms. A fixed 8 was right for the job, but in the simulator, whose clock is slow to read, 2 of 700 schedules
  then outlasted the watchdog. The spacing now allows for what a look costs.
- *The oldest background task keeps its worker from slice to slice.* While it queued again behind younger ones each time, one more
  schedule in 1,200 outlasted the watchdog, which counts only requests as progress.

On one-core nodes of a busy machine, a turn for objects waited for a running task for 0.16 ms or less at the median, and 0.3 to 0.4 ms at the
90th percentile, with the fixed spacing. With the present one, and the machine more overloaded, the median was as before and the 90th percentile 0.2 to 4 ms.
We put that down to the machine, but did not show it.

**A wrong guess:** that the worker would have to yield to the network thread. With both on one core, a datagram
and 0.1 ms of work were answered in 0.22 to 0.25 ms at the median and 0.7 at the 90th percentile. A yield every half millisecond
improved only the 99th, from 4.5 ms to about 2.7, so there is none.

Tasks don't need the guessing of phases, but programs without tasks [gained 15% from it](earlier-phases-first.md). `Waves` [has since gone](what-earns-its-place.md).

## What it costs a checkpoint

The arguments or results of one age make one array, which the next image finds unchanged. That was not enough. Such an array was first stored
among chunks that are gone by the next epoch, and so had to be stored again, and again when small layers were merged. A test with 4.8 MB
of arguments stored 10.7 MB in 17 epochs even once they had layers of their own, because a layer was given up when a
quarter of it had been read. Leaving such layers to empty by themselves brought that to 6.1 MB. The price is up to twelve more layers to fetch in a restore.

On six local nodes with `night`'s load for each, epochs stored 186 MB of new arguments and results, and 20 MB again. Interim
checkpoints stored 127 MB more, since no later image builds on them. The job packs an assessment into about 10 bytes, from 16.

## The main job

A policy claims one period later for every 100 samples, so `flood` keeps the path without tasks. The first three periods go in step, and
the lag then grows by three for every period claimed. The catalogue stays 12 to 20 periods further ahead, in bursts of 8. A policy that
waits for an index serves nothing, so those stay in its queue, and the links that bring them are seen to have slack.

| a ninth of `night`, 64 one-core VMs, standard faults | seconds |
| --- | --- |
| no tasks, the catalogue 32 periods ahead (`237f962`, patched) | 397 of 402 results in 140 |
| tasks (`5fb0ff7`) | 99.2 |

Each is one run, on different VMs, and the builds differ in more than this. In the simulator, a stall of 0.75 s costs a
worker in step 0.6 s, and one that is 30 steps ahead under a quarter of that.

**It does not pay everywhere.** Six nodes that shared one overloaded machine stalled for only a second or so at each fault, and their runs
varied too much to show any gain. With only 12 assessments in a task and no faults, tasks took a fifth more CPU time than sampling at
once. With as many policies as each of eight nodes has in `night`, a node's live heap reached 1.2 to 1.4 GB of its 4 GiB.
