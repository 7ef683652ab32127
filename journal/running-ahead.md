# Running ahead

**Problem.** In [`million-short`](million-profile.md), half of each young generation was promoted, and 43 GB of the 103 in checkpoints were tasks. We suspected that the run goes breadth first:
regions turn a few strikes into a whole period of assessments, which then wait in the policies.

**Method.** Cuts of the main job with seed 7, under async-profiler, on a busy AMD EPYC with AVX-512. *Million* has 62,500 policies and 16 periods, and *flood* 9,750 policies and 300 periods.
Each row is one **pair**: two runs at the same time, each on one node of two cores. Figures are CPU ns a request. They include the JIT and the profiler, which are 25 to 40 ns here, and pairs differ by up to a tenth. All runs of an input gave the same bytes.

## The model
With 100 samples, a policy left each period's sampling to a task, and claimed a period later. So a whole period always waited, at 10 bytes an assessment, to let 40 ns of sampling be done ahead.

| policy | million | flood |
| --- | --- | --- |
| with tasks, against **sampling a period together as it ends** (`BatchingPolicy`) | 252, **185** | |
| claiming at each assessment (`4a3be25c`), against the same | | 126, **124**; with AVX2 only, 110, **113** |

Of the 67 ns, the collector gave 18, checkpoints and their storing 18, and tasks with their values and frames 9. A policy that samples one assessment at a time spent 63 ns on that in million, against 16, since each assessment then lacks a lane of its own.
So `catloss` uses `BatchingPolicy` below 500 samples. We did not look for the best threshold. It drops its arrays after each period, where `eagercatloss` keeps 3.5 KB for each policy in every checkpoint.

**The guess was wrong for `flood`.** Its model, sampling and generated loops take about 35 ns in every form, which is near [the prototype's](queues-in-blocks.md#budgets) 28. Making its regions wait changed nothing that we could measure (170 and 166, in turn, on two nodes).

## The runtime
By reading, [an earlier page](what-a-turn-costs.md) had found that the catalogue sends only what policies can serve at once. That was wrong. It hands out a period before that period's index is known, and the regions then share the cores with the books that the index waits for.

| option | million | verdict |
| --- | --- | --- |
| The model's regions wait for the index, to bound the gain | 194 to 171 | Not kept: the future would be pointless, and nothing could run ahead. |
| **Deferring objects that run ahead** (`RunAhead`) | 207 to 187; bytes written 2.0 to 1.5 GB; promoted 5.5 to 4.0 GB | kept |
| Also charging a sixteenth for turns that drain queues (`dbe141ea`) | 185 to 186 | Dropped: once the regions are deferred, the books have the cores anyway. |

The second row includes two mends that we did not measure apart. A turn used to serve the first request of the next phase before it ended, and one strike made 65 policies begin a period.
And since fed objects go next, a shard's queue holds mostly regions, whose first inbox carries no future, so [earlier phases](earlier-phases-first.md) no longer went first.

[The design](queues-in-blocks.md#serving) would have passed over a sender while its receivers have unserved words. That misses this case, since the policies do serve their words, and keep them.
`RunAhead` goes by the future instead: objects in the shard are waiting for the very future that a sender's next requests carry. `night`'s policies wait for an index many periods old, so its regions are not deferred.

**What it costs.** The future may need the deferred objects. A deferral then ends after two of the program's rounds, but between one and eight seconds, and the next 1, 4, 16 and so on futures are exempt.
By arithmetic, such a program meets five timeouts in 340 rounds. A fixed second, which we tried first, was too short for a crowded node whose periods took nine. It must also pile up over a 16,384th of the heap in one shard, with receivers that send nothing. No example does.

## What the cuts hid
Every cut had made the coast shorter. With all of its 15,000 regions, a peril's period no longer fits in a slice, and each slice sent about five strikes to every region. A strike then cost 500 ns on its way.
Worse, the regions served those fragments as they came, so every policy began its period at once, and had many turns for it. *Wide* has all the regions, 150,000 policies and 14 periods.
These ran in turn on two nodes of two cores, while the machine's other load varied threefold.

| option | ns a request | the channels' share |
| --- | --- | --- |
| before, and **with a slice more for every 512 channels that a turn has written**, up to 16 in all | 298, 213 | 47, 33 |
| with that, and **with the model's events sent a period before its end** too; twice | 213, 256; 266, 233 | 33, 33; 43, 32 |
| the same, as a pair on one node each | 239, 248 | 35, 30 |

The second change is not settled by these runs. We kept it since it makes fewer fragments, and, by reasoning, since the busiest peril's 100 ms a period is then off `million`'s critical path.
A shard takes no mail while its turn runs on, for up to 64 ms. `night`'s perils have 600 regions, and so get 8 ms.

## Small things that were tried
| idea | a pair | verdict |
| --- | --- | --- |
| Reading sorted rows ahead of serving them | million, twice: the books' serving from 11.5 to 9.9 ns, and from 10.1 to 7.5 | Kept, since [the sort](wide-merges.md) puts only the largest rounds in order. |
| A policy settles all of a period's losses, and then sends them (`4a1acdb3`) | million, twice: claiming from 11.3 to 15.3 and 15.0 ns | Dropped. The first loop got a kernel, though nearly all of it depends on the iteration before. |
| Forcing the JIT to inline stubs | flood: the regions from 6.6 to 5.0 ns, but 118 to 122 in all | dropped |
