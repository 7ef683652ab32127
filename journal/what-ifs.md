# What-ifs: saying why, fuzzing them, and what they cost

This follows [remembered tasks](remembered-tasks.md). [docs/reuse.md](../docs/reuse.md) says what holds now.

## The graph of deals

`deals` was written before the skipping of objects could run it, as a reinsurer would write it: zones call the deals that are exposed in them, every deal reports to its unit, and nothing is a task. So inserting a
deal changes its zones' state and shifts all later ids. The 41 results of the whole book equalled the plain loop's.

One mistake was mended afterwards. A deal added its subjects one by one, which is quadratic, and one cover of 1,068 subjects was 18% of the run. It now sorts them once a period, for the same bytes.

## Saying why

| option | for | against |
| --- | --- | --- |
| Nodes compare the notes on code that they kept beside the replies | It names only what a task can reach, also in libraries | It needs a new request, knows nothing of objects or settings, and is lost with the cache |
| The client compares at submission, and the ledger keeps the answer | It outlives the base | Every what-if waits for the base's jar |
| **`idem status` compares what the cluster keeps of both runs** | Nothing waits for it, and it serves tasks and objects alike | It also lists edits that changed nothing, and needs the base |

The first two were only reasoned about, and the notes were removed. A run's `settings.csv` is not kept, so the ledger notes a short hash of each row. That and the runs of `--input-from` are in `InputNotes`. In
`InputHashes` they would have made equal bytes another input for `--key` and for twins.

## The fuzzer

The mazes of `scripts/fuzz-programs` are one program that interprets a seed, so they have no code to edit. `scripts/fuzz-reuse` writes Java source, in which each constant and each optional piece of text is a numbered choice.
An edit changes one choice. A core makes about 5 to 7 reuses a second.

It has compared 13,460 reuses of 673 programs with the reference, and none differed. Those were the seeds from 12000, 13000 and 14000 on an early form of the skipping of objects, and from 21000, 22000 and 23000 afterwards.
Three quarters of the lines had both levels on. They skipped 17,380 objects, and gave up 1,593 smaller plans.

`scripts/plant-stale-keys` gave these. The first fuzzer missed the two plants about the order of initializers in 800 reuses each, since it picked all choices evenly. Half of its edits now add or remove a piece of text, and
more functions read that order.

| left out | reuses until caught |
| --- | --- |
| The build; the code; the argument; the files; the seal | 7; 44; 1; 12; 25 |
| A large argument's own blocks | 66 |
| The argument's classes; the initializers; their order | 51; 35; 109 |
| Virtual calls; what the JDK calls; supertypes; an interface's default methods | 23; 23; 41; 105 |

A simulated build computes as any other, so that plant is caught by the count of hits. No plant was made in the fingerprints of objects. The fuzzer runs the engine's simulator, and not whole nodes or the leader.

## Large arguments and replies

The worst row was the collections'. `bench/reuse/run treaties` reused nothing at all: a task with an argument of over 4 MiB lets go of it when it is first suspended, and so had no key when it ended. Any broadcast table does that.
These are single runs on one node with four crowded cores and AVX-512, as shares of a run from scratch.

| model | change | 1% of the contracts (3% of the groups) | 1% of the groups | no task edited |
| --- | --- | --- | --- | --- |
| 500 groups of 35 ms, a broadcast of 32 MB, replies of 2 MB | none | 107% | | 116% |
| | The key is made before the argument goes, and blocks that equal an earlier argument's are compared and not hashed | 28% | | 12% |
| 400 groups of 170 ms, a broadcast of 16 MB, replies of 16 MB | Replies go in pieces, without their zeros. Before, none of these could be kept. | 32% | 18% | 16% |

The second model is the benchmark now, since it has the shape of the roll-up for which the target was set. Its replies take a twentieth of their size on disk.

**The target of 15% is missed.** On 32 cores and eight nodes, with 2,000 groups, it was 27.5% and 22.8%. There are two causes.

- A task has up to eight groups, so 3% of the groups spoil about a sixth of the tasks. The cuts decide a reduction's brackets, and smaller tasks would copy the broadcast more often.
- A reused task still has its argument encoded, and its reply decoded, added and sent on. In a profile of the first model with no edit, encoding took 27% of the Java samples, SHA-256 20% and comparing 10%, and the collector took 15% of the time.

The next step is to pass a broadcast to a task by reference, with one hash for the value. That would also make smaller tasks affordable.

## The rows of the main job

These ran once each, on eight nodes and 32 cores of an AMD EPYC without AVX-512, with both levels of reuse. The run from scratch took 1,697 core-seconds, and remembered.

| edit of `evening` | core-seconds | share | target |
| --- | --- | --- | --- |
| One policy; 1% of the policies | 123; 130 | 7.2%; 7.7% | 20% |
| The report's code | 13 | 0.8% | 20% |
| A typical treaty; the busiest | 20; 23 | 1.2%; 1.4% | 2%; 6%, of `night` |
| The seed | 1,758 | 104% | 110% |

The sweep ran only as two variants of a quarter of `evening`, on one crowded node with AVX-512. They took 20 and 17 core-seconds against 360 and 375, which makes twenty about two runs, and 1% of the policies took 7.5% there.
Sampling was 92% of that run. A machine that samples twice as fast would double these shares. These timings did not compare receipts, which `--check` does.

## What remembering costs

**Alternating runs could not show it.** On the 32 cores, a run without took 1,800 core-seconds, and two with it 1,513 and 1,614. So the cost was taken from profiles of the quarter of `evening`, whose tasks are `night`'s.

| measure | without | with both levels |
| --- | --- | --- |
| Samples in the recording of tasks, of 30,930 | | 0.87%, of which 0.4% in SHA-256 |
| Samples in taping | | 0.18% |
| The thread that writes the files | | 0.2% |
| All samples, for each one in the model's sampling, which the machine's noise leaves alone | 1.092 | 1.091 |

That is about 1.3%, so **every `submit` now remembers its tasks.** `night` itself was not run, and neither was a large cluster, where each node also follows the program's code once. A task that is too brief for its size is not remembered, which bounds the cost for other programs.

[The record of objects has since become the default too.](recording-by-default.md) `--remember` stayed at first, for the record of objects. That costs `night` little, but tapes may take a byte for each 16 ns of work, and storing a byte takes about 2 ns. So a program such as `deals` could pay several percent in every run. That is only
reasoned. Measure `bench/reuse/run deals 8 warm plain base`, and if it is small, remove `Reuse.recordsObjects`.

## What is left

- The counts are for all of a run's tasks, and not for each function. `status` does not say which edit spoilt which.
- A shared table that follows a part of varying length is not at the same place in each argument, and is hashed in full.
- The last four points of [remembered tasks](remembered-tasks.md#what-is-left) stand.
