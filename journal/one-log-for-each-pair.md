# One log for each pair of shards

**Problem.** After [runs and sorting](runs-and-sorting.md), a claim was still written eight times between its stub and its book, besides the kernel's copies:
outbox, packer, packet, spool, socket buffer, frame, inbox and sorted run. Workers spent 150 of 404 core-seconds on that path,
by a sampled profile of `flood`. The last part of the new design was to be one log that is outbox, packet, replay log and inbox.

**Result.** It is built, and workers use an eighth less. The targets for `flood`, `evening`, `tenfold` and three of the small programs are **missed**. That for filled futures is met.

## What was built
- **A batch is written once,** at the end of its link's `Log`. The transport copies it from there into the write that it shares with other frames,
  a receiver on the same node reads it there, and it stays there for a replay. Only the header is made anew for each sending.
- **Pages are used again only when nobody reads them.** Each reader has a counted share, and a page with one still out is left to the
  collector. So a frame that is dropped, or a queue that is discarded, needs no care.
- **Words go to the log at the end of an object's turn,** if it wrote many to one receiver. They are then still in the first-level cache, and
  the next object writes in the same array.
- **An inbox is a list of segments that are still in their batches.** One is unpacked when the reader gets to it, and a checkpoint copies it without
  unpacking it. Past a budget, and at each checkpoint, waiting segments are copied out, since a small one would keep a large batch alive.
- **The merge sorts an index** of two words a request, where it moved seven. A round that takes a sixteenth of the senders
  looks through the rest in order, and builds the tree once.
- **Runs that a slice had cut are joined again.** By reading the code, each cut in any of a book's senders had cost a further round over all of them.

**Where it departs from the prototype, and why.** A stub still writes to an array of its channel first: a region writes to 65 policies
by turns, and the run of each must be in one piece. The pages are on the heap: a frame is about 4 KiB, and is copied into a shared write, or
into TLS, wherever it lies. That copy and the one out of the socket's buffer are 2% of the profile. Packing stays, since a byte costs a one-core VM about 35 ns.

## Measured
The two profiles are of `flood` on 8 nodes, before (`8451c7b`) and after (`7a38c18`), on a machine that had other work. Core-seconds:

| | before | after |
| --- | --- | --- |
| the model, its stubs and loops, and resuming | 170 | 156 |
| making batches, and logging them | 56 | 54 |
| taking batches in, unpacking, and the merge | 94 | 65 |
| taking checkpoints | 19 | 18 |
| the rest of the workers' time | 65 | 60 |
| **workers** | **404** | **353** |
| the JIT | 83 | 100 |
| network threads | 77 | 82 |
| storing checkpoints | 37 | 44 |
| the collector | 33 | 37 |

The second run met a load of 80, took more than twice as long, and so had 55 epochs to the first's 32. Only its workers' figures say much.

**Against the targets,** on a quiet VM with 32 virtual cores of an AMD EPYC, 8 nodes of 2 GiB, the sides in turn and every byte checked. `flood` had seed 482913,
and was run at `bdb6b01e`; the rest at `8c42dc63`. Seconds; core-seconds:

| work | `bc2a405` | now | verdict |
| --- | --- | --- | --- |
| `flood` | 39.5, 32.2, 31.3; 855, 787, 770 | 29.5, 29.5, 25.8; 693, 707, 630 | **missed**: 0.81 to 0.90 of the CPU. Flink took 27.2, 27.5, 25.9, and Pekko 23.4, 20.5, 18.7 |
| `tally` | 13.3, 12.1, 12.4; 74, 67, 69 | 10.9, 12.3, 11.3; 65, 74, 68 | level or better |
| `tree` | 2.7, 2.6, 2.7; 75, 74, 75 | 3.5, 3.5, 3.2; 98, 96, 92 | **missed** |
| `stencil` | 4.3, 3.7, 3.9; 77, 71, 74 | 5.5, 5.7, 5.7; 89, 93, 91 | **missed** |
| `fanout` | 2.4, 2.4, 2.3; 43, 42, 41 | 2.9, 3.0, 2.9; 44, 46, 43 | **missed** |

**Why the short runs are slower.** They last a few seconds on cold nodes, so they pay for every line that must be loaded and compiled, and there are more. One profile each,
on three nodes of two cores, at a third and a half of the size; core-seconds at `bc2a405`, and now:

| | the JIT | objects | the rest of the workers' time | all |
| --- | --- | --- | --- | --- |
| `tree` | 4.6, 7.5 | 7.5, 8.2 | 1.9, 3.4 | 20.2, 27.5 |
| `stencil` | 7.1, 9.7 | 4.7, 5.8 | 2.8, 3.5 | 22.5, 28.3 |

Some of this is older than the log, and the noise hides whether that added to it. At that size, in two rounds on a busy machine, `tree` took 3.2 and 3.0 s at `bc2a405`, 4.0 and 3.4 at `8451c7b`,
3.9 and 3.4 just before the log, and 3.8 and 3.9 just after. `stencil` took 4.0 and 3.5, 5.7 and 4.3, 4.5 and 4.7, and 4.2 and 5.2.

**`fanout`** uses about as much CPU as it did. **It waits for a checkpoint that is called because the run seems idle.** We traced it on three nodes of two cores, in turn with `bc2a405`,
at loads of 20 to 80. "Now" is `558484af` for two runs and `5e41af5a` for four. All gave the same `fanout.csv`. Seconds:

| | `bc2a405` | now |
| --- | --- | --- |
| the whole run | 4.13, 4.38, 3.71, 4.38, 2.68, 2.90 | 3.59, 4.26, 4.33, 3.31, 3.42, 2.68 |
| from the placement until all hold the future | 1.12, 1.04, 0.88, 0.98, 0.75, 1.16 | 1.12, 1.28, 1.21, 1.08, 1.20, 0.89 |
| from the fill to the first call for checkpoints | 0.31, 0.40, 0.59, 0.46, 0.68, and once before it | 0.21, 0.17, 0.22, 0.22, 0.24, 0.18 |
| that checkpoint's longest snapshot | 0.32, 0.19, 0.16, 0.18, 0.13, 0.11 | 0.39, 0.42, 0.64, 0.44, 0.47, 0.33 |
| from the fill to the last result | 1.32, 1.61, 1.17, 1.62, 0.61, 0.66 | 0.75, 1.01, 1.15, 0.85, 0.72, 0.54 |

**These runs do not show the loss:** on six busy cores the two are level. Nor did the others. With `bench/run`, `bc2a405` took 3.46, 3.64 and 3.54 s, against 4.52, 3.58 and 3.34;
with a profiler, 3.37 and 3.39 against 3.12 and 4.50; and on eight nodes of one core, 4.74 against 5.14. So what follows is measured, but that it explains the 0.6 s on 32 idle cores is reasoning.

- **The first checkpoint now always falls between the fill and the last result.** In the four traces that we read, it was 0.37 to 0.67 s of that stretch's critical path, or 43% to 61%.
  At `bc2a405` it came with the timer, 1.45 s after the placement, in five runs of six. A run on idle cores can end before that, and the fastest of these did.
- **We blamed that timer, wrongly.** With the first rest at 6 s, the call still came 0.22 to 0.28 s after the fill, and runs took 3.74, 3.57, 3.36 and 2.94 s. One more, of 3.11 s, logged the reason:
  every node's latest report said idle (`OpenEpoch.isIdle`), though 50,000 holders had work. We did not find why the reports are wrong just then.
- **Its longest snapshot takes over twice as long.** All checkpoints together cost what they did: 367 of the workers' 751 samples, against 355 of 654, with those after the last result.
  About 60% of that is three walks over every channel, in `PostImage.write`, `Post.imbalance` and `Sweeper.checkpoint`.
- **The start is dear.** The first holders run after about 0.7 s, which go on placing, loading the plan and building shards. All hold the future about 0.15 s later than they did, by the means.
- **The placer then moves 10 to 22 of the 39 shards,** in five runs of six. That came after the last result, so it is not in these times. On eight nodes it moved `source` in mid-run, which cost 0.3 s.

**`tenfold`** was stopped after 100 s, with 49 of 402 results, whose bytes were not checked. Its first result took over 40 s, and then came about one a second, so it would lose to both
peers' earlier times. Of 1,815 core-seconds, workers had 967, the collector 325, network threads 168, disks 150 and the JIT 105. A third of the collector's went on the first touch of memory. Its trace also
has 3 s of failover and 9 of replay, though no fault was injected; we suspect a long collection.

**An eighth of `evening`** spent 75% of its CPU in the sampling loop, 6% in the JIT, 4% in network threads and 3% in objects.

**The whole of `evening` is missed, by more than before.** This is `eed5d2f2` with the scalar loop and seed 1, on the quiet VM, in turn with Pekko. Pekko's CPU time includes its start and its check.

| | seconds | core-seconds |
| --- | --- | --- |
| Pekko, one JVM of 32 GiB | 108.0, 93.5, 87.6 | 3,626, 3,014, 2,810 |
| Idem, 8 nodes of 4 GiB | 137.5, 124.8, and one that our time limit stopped after 108 | 4,281, 3,852 |

Every byte of the five that finished was right. Pair by pair, Idem is 27% and 33% slower, where an earlier sitting had 3% to 14%. So it has probably become slower, but `bc2a405` was not run
in this sitting, and nor was Flink. It kept 31 cores busy, with 39 and 34 epochs and no recovery, so it spends more CPU rather than waits. These runs were not profiled.

**Filled futures.** `bench/run filled` on 8 nodes of one core and 2 GiB, three pairs of each shape, on a busy machine. The worst ratio of filled to unfilled, where the target is 1.5:

| | time | bytes | with the caller's node killed: time | bytes |
| --- | --- | --- | --- | --- |
| 16 MiB, 200 holders, one reads | 0.97 | 0.46 | 1.26 | 0.60 |
| 16 MiB, 200 holders, all read | 1.16 | 1.00 | 1.16 | 1.00 |
| 1 MiB, 50,000 holders, all read | 1.21 | 0.88 | 1.11 | 0.87 |

Every answer was right, and every kill came before the last result. The second row first **failed**, at 1.54 times the bytes: its value was stored up to three times. It was put off to a last layer, then written in the next
image, and written again whenever the futures before it in that image changed, since that moved its chunks. Now a value that leaves by name is not put off, and each large value is an array by itself.
We also first counted bytes where they were sent, which under a kill leaves out the hub's, and gave 2.19 for one pair. They are now counted where they arrive.

**A book with 1,581 senders.** We kept only that book's policies in `flood`, which send it 36 million claims, and pinned each of four nodes to one core of
a busy machine. In the profile of the book's shard, arrivals, the merge and the book took 100 ns a claim before, and 74 after, once each. The target was a quarter of
1 µs on a one-core VM. Such a VM is up to twice as slow, so by reasoning that is met for the engine's part. But a claim is 19 bytes, of which 16 are the program's
own noise, and at 35 ns a byte the VM's network costs the book's node about 650 ns a claim. No engine can win that back; fewer claims must cross.

## Tried, and not kept
Single runs of `flood` in one sitting, with a profiler on:

| change | epochs | seconds | core-seconds |
| --- | --- | --- | --- |
| none, first and last | 28, 25 | 33.3, 29.2 | 728, 685 |
| no packing | 27 | 29.7 | 699 |
| three shards a core, not six | 27 | 31.4 | 676 |
| 128 requests between looks at the clock, and slices of 8 ms | 26 | 27.7 | 654 |
| replays of 3.4 s, not 1.7, and logs half as large again | 21 | 27.4 | 645 |
| that, with three shards a core and no packing | 22 | 28.9 | 617 |
| two shards a core, no packing, replays of 5 s, 128 requests | 19 | 25.3 | 575 |

Each is paid for elsewhere: in bytes, in balance, in latency, or in the time that a fault costs. Even all together they miss the target, so none was taken.

**The sampling loop.** We guessed that the check's rewriting slows it. It does not: a counted loop of arithmetic gets no poll, and its method is not changed at all.
It is inlined into a caller that has one, so we made it too long to inline. On an eighth of `evening` it then took 461 and 430 core-seconds, against 448 and 485, and 34 against 33 on another
processor. That is within the noise, and was dropped. What the profile did show was a walk of the stack whenever a task was first suspended, 1.3% of `evening`: its function looked
like one that the JDK might call. `TaskFunctions` now proves that it is not.

## What would be needed
All of this is reasoning from the profiles.

- **`flood` in half.** That is about 400 core-seconds. The model with its stubs takes 156, and the JIT, the collector and the client 135, which leaves about 110 for moving 17 GB and storing checkpoints, where we spend 320.
  It would take nodes that keep their compiled code, checkpoints a third as often, and one process for each machine, so that claims meet no socket. Flink takes 4 checkpoints to our 24, and keeps one copy; Pekko has one JVM, and takes none.
- **`tenfold`** needs the same, and a heap that is touched before the run.
- **`evening`.** All three systems run the same scalar loop, so Idem can at best draw level, less what it spends on compiling and checkpoints. Only a better loop gets ahead.
  By the eighth's profile, a quarter of its CPU goes elsewhere, which is about the gap. The next step is to profile the whole beside `bc2a405`.
- **`fanout`** needs a run to count as idle only when no batch or value is on its way, or when two rounds of reports agree. One walk over the channels, not three, would shorten the checkpoints that remain.
- **The short runs** need nodes that are warm, or profiles kept from an earlier run.
