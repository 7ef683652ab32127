# What a turn costs

**Problem.** [The design](queues-in-blocks.md#serving) expected 25 ns a request of `flood`, and 90 of `million-short`, from a table of objects and a generated loop for each class. The collector took a third of `million-short`, and the JIT up to 44 ns a request.

**Method.** Cuts of the main job with seed 7, under async-profiler, on four cores of a busy AMD EPYC: *flood* has 9,750 policies and 377 million requests, *million* 31,250 and 226 million, and *idle* 100,000 policies with 400 empty periods.
Figures are CPU ns a request, and include the nodes' start. Runs minutes apart differ by a fifth. So a **pair** is two runs at the same time, each on one node of two cores. Those still differ by a tenth, so one pair proves little. Both sides always gave the same bytes.

## Serving
The engine's own share of serving turned out to be about 12 ns, of which the history's hash and the generated loop are over half. Most of the rest is the first touch of an object. So **neither the table nor the loop for each class was built.**

| change | measured | verdict |
| --- | --- | --- |
| A brief method's runs grow from 32 requests to 512 between looks at the clock (`Cohort`) | flood: those looks from 2.1 to 0.7 | kept |
| The trace's causes are in a table, and not a field of each object | idle: the collector from 134 to 51, but 104 in a later run; it landed together with the next row | kept |
| Objects that a turn has fed go next (`TurnQueue`) | million, a pair: 265 to 235; serving 19 to 14, and queues in checkpoints 7 to 4 | kept |
| The same for objects in the middle of a request | a simulated `transpose` peaked at 38.3 MB against 36.5, since bands ran ahead of their peers | dropped |
| The records of the next 16 objects are read together | pairs: flood 150 to 134, with serving 15 to 11; idle 1,110 to 1,007 | kept |
| Running senders on demand | | not built. By reading, the main job's catalogue sends only what its policies can serve at once. |

An idle policy's period still takes about 1 µs on one node and 1.6 on two, against 2.3 on two before. The target of 0.2 is **missed.** A third goes on the mark that each policy sends its book.

## The JIT
A log of compilations showed 3.4 s of 11.8 in `serving`: the program's loops were inlined into `RunServer.serve`, `Server.serve`, `serveNext` and `turn`, each two or three times. Another 3.8 s went on `snapshot`,
all of which was compiled twenty times sooner for the sake of its pages.

| options in `NodeJvm` | C2's core-seconds for 12 periods of million, in pairs |
| --- | --- |
| no inlining of generated loops, nor across the engine's seams | 4.9 to 4.3, with the log's own cost |
| **the same, and only the code of pages is compiled early** | **6.1 to 2.7, and 7.1 to 3.6** |

Those runs went from 21.3 to 18.2 s and from 23.1 to 19.0. Workers' time fell in one and rose by 4% in the other. A cut of `turnover` with a million customers took 5.9 and 6.3 s, against 6.4 and 8.0 with all of `snapshot` compiled early.

A node also keeps the classes of its latest program for the next run (`plan/ProgramCache`), unless a shard has met an error. We did not measure that; an earlier trial put it at up to 10 ns a request.

## The collector
With [tasks as single objects](a-task-is-one-object.md), queues in blocks, and no scratch array in the sampling loop, million allocates 85 bytes a request where it had 619, and the collector takes 40 ns where it had 154.
Nearly half of that is copying, mostly in the first seconds, when the heap grows. We put it down to the first touch of fresh pages, at about 2.5 s a gigabyte on this VM. In the steady state it is about 23 ns, half of it in full collections.
Of a live gigabyte, 620 MB were arrays of bytes and 310 MB arrays of ints. The policies and all the engine's records of them were about 100.

| options, one run each | the collector |
| --- | --- |
| as they were | 40 |
| three times the young generation, and promotion after one collection | 35 |
| promotion at once, compact headers, and less compaction | 37 |

Neither lowered the total, so neither was kept. What is promoted lives for an epoch or a period, which is longer than any young generation that fits.

With all of this, queues in blocks, the new loop compiler and a larger young generation together, a sixteenth of `million-short` on two nodes went from 494 to 330 ns a request. An eighth of `evening` went from 1,810 to 1,350 outside its sampling,
of which the JIT still has 415, and the nodes' start and timers 236. Each is one run.

**None of these changes was measured by itself at a million objects;** [another page](million-profile.md) has them all together. We first tried 8 periods of `million-short` on four nodes of 16 GiB, on a quiet VM of 32 cores without AVX-512, before and after the first of these changes (`1992cd94`, `1e9ef61d`).
Three runs were stopped by our limit of 90 s, each having kept only about 15 cores busy. The next three ended without results, for a reason that we did not record.

## The small programs
A quiet VM of 32 cores without AVX-512, nodes of 4 GiB, `47c79f92` and `638ed3fb` in turn. The latter has queues in blocks and the first three changes above, but not the JIT's options. Seconds from submission, with the same bytes:

| program | nodes | before | after |
| --- | --- | --- | --- |
| `tree` | 8 | 4.98, 4.52, 4.58 | 4.56, 4.45, 4.70 |
| `stencil` | 8 | 5.87, 6.22, 7.02 | 6.00, 5.78, 6.00 |
| `fanout` | 8 | 3.83, 3.93, 3.63 | 3.75, 3.78, 3.79 |
| `scenarios`, 25 days | 4 | 8.79, 9.44, 6.83 | 6.97, 8.00, 7.02 |
| `transpose`, 3 rounds | 4 | 12.77, 11.23, 11.87 | 11.28, 11.85, 12.01 |
| `auction`, 600 rounds | 4 | 5.69, 5.76, 5.69 | 5.12, 5.50, 5.60 |

So they have hardly moved, and their targets are **missed.** In a profile of half of `stencil`, the JIT had 4.7 core-seconds and the workers 6.7. In one of `transpose`, the model had 2.9 of 47, the collector 14.4,
checkpoints and their storing 8.7, and the network 4. Its state all changes in every round, so it needs fewer checkpoints, and layers whose arrays are used again.

### After lone marks
Three changes followed, each measured by one profile before and one after, on two nodes of two cores of a busy machine:

| change | the workers' core-seconds |
| --- | --- |
| [Marks without blocks](lone-marks.md) | `auction`: 16.2 to 8.8 |
| A large value is hashed once on a node, and not in each shard (`ValueHashes`) | 40 days of `scenarios`: futures from 5.1 to 0.6, of 18 |
| A tight loop looks at the clock up to 16 times less often | `tree`: those looks from 1.5 to 0.3, of 24 |

Then `bc2a405` and `be95c678` ran in turn on a VM of 32 cores without AVX-512, by `idem run` with nodes of 4 GiB, at the sizes of `bench/run`. These are seconds. The host was short of cores from the second `transpose` on.
Each program gave the same bytes in all its runs, and the same receipt wherever one was printed.

| program | nodes | now | beside | target |
| --- | --- | --- | --- | --- |
| `tree` | 8 | 4.55, 4.34, 6.58 | `bc2a405`: 2.78, 2.68, 4.32 | faster |
| `stencil` | 8 | 6.05, 5.63, 9.70 | 4.28, 3.69, 10.65 | faster |
| `fanout` | 8 | 3.95, 3.60, 4.84 | 2.30, 2.04, 3.86 | faster |
| `auction` | 8 | 9.68, 9.64, 11.68 | `reference --fast`: 6.34, 6.22, 7.59 | no slower |
| `scenarios` | 4 | 15.6, 13.7, 17.1 | the plain loop, on an earlier day: 24.7 | a third |
| `transpose` | 4 | 27.4, stopped, 17.0 | the same: 17.2 | a third |

**Every target is missed.** The stopped run had fetched all its results, but the command had not ended after 50 s, and we don't know why.
The first three programs all lose 1.6 to 1.9 s, and a `stencil` of 97 objects lost 0.9 s in one local run. So we suspect a run's start or end, and not its turns.
In a profile of a quarter of `transpose`, before logs spilled, its objects and their requests had under 5 core-seconds of 50. Most of the rest went on checkpoints, their copies and their garbage.
