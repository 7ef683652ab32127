# Runs of requests, a sorting merge, and packed queues

**Problem.** At `bc2a405` a request cost about six times the model's own code, and [tuning had stopped paying](data-path-speed.md).
Checkpoints also packed and stored every queued request again in each epoch, which a deep pipeline on small machines can't afford.

**Result.** `flood` takes about four fifths of the CPU that it did. The aim was half, and is **missed**.

## What was built
- **Runs.** One-way requests that hold only primitives and one future share a header, so an assessment is 4 words where it was 7.
  Positions and the hash count only the payload, salted by the header, so a replay may cut its runs anywhere. A run that is
  partly served has its header moved up to the rest, and a queue is thus always whole entries.
- **A generated loop for each method** serves up to 32 requests between two looks at the clock. It stops after any request that
  suspends, throws, runs out of credit or calls its own object.
- **A merge that sorts.** The tree names the senders that start with runs of one method, and the bound up to which their order is
  certain. All the requests up to it are dealt into one run, in an inbox of its own, which checkpoints then store like any other.
  Requests of other shapes are still chosen one at a time by the same tree.
- **Columns.** Runs, and equal entries in a row, are stored as differences in as few bytes as each column needs. By calculation an
  assessment then takes about 11 bytes where it took 28, and a claim 19. Batches within a node are not packed.
- **A queued request is written once.** Each checkpoint seals what has come since the last, and later ones only name it. Less than 2 KiB
  in a queue is written again. The price is the packed copy, which stays in memory beside the queue.

`braid` is a random program that puts all of these under the simulator's faults.

## Measured
A VM with 32 virtual cores of an AMD EPYC (family 25), 8 nodes, seed 1, the sides in turn, every byte checked. Its host was busy:
in some runs the VM's cores waited for it for up to 390 s in all, so core-seconds say more than seconds do. The new side was this data path
on the tree of that hour, before policies sampled in tasks, and with the two JVM options that were then dropped (see below).

| work | `bc2a405`: seconds; core-seconds | new | target | verdict |
| --- | --- | --- | --- | --- |
| `flood`, 2 GiB | 39.5, 40.7, 45.8; 862, 871, 856 | 37.8, 33.3, 29.6; 720, 698, 681 | half the core-seconds | **missed**: 0.81 |
| its largest resident GiB | 1.7 | 1.4 | 2 | met |
| `flood` beside the peers | | | 0.75 of Flink's time; ahead of Pekko | not measured in one sitting |
| `evening`, once | not run | 133.8; 4,134 | ahead of Pekko, which took 111.4, and of Flink, not run | **missed** |
| `tenfold` | not run | not run | ahead of both | not measured |
| `tally` | 14.7, 15.8, 15.5; 81, 90, 88 | 12.4, 14.0, 13.6; 79, 88, 84 | no slower | met |
| `stencil` | 4.7, 6.0, 6.2; 85, 88, 91 | 5.6, 5.8, 5.5; 86, 89, 85 | no slower | level |
| `tree` | 2.9, 3.4, 3.4; 77, 82, 80 | 3.1, 3.4, 3.7; 83, 85, 86 | no slower | **missed**, by about 6% |
| `fanout` | 2.8, 2.7, 2.9; 52, 46, 46 | 3.5, 3.4, 3.5; 50, 48, 51 | no slower | **missed** |

Other changes lie between those two sides. Across the first step alone (`f478df2` to `5b50de5`), `fanout` took 3.5, 2.8, 3.2 s and then 3.1, 3.3, 3.1, and `tree` 2.9, 3.0, 3.1 and then
3.0, 3.2, 3.2. So that step may cost `tree` 3%, and we did not find what slowed `fanout`. A larger young generation is a suspect, and was not kept.

**A book with 1,581 senders,** on one of three nodes with one worker each, on a large and busy machine: the profile of a whole cold run of 36 million claims has
1.9 s of samples in arrivals, the merge and the book on its node, against 2.0 at `bc2a405`. That is 52 ns a claim, or 104 if the profiler's 2 ms timer fired only on 4 ms ticks.
Either is within the 250 wanted, but shows **no gain**, and a one-core VM was not tried. What the tree spent on matches, the sort spends on writes that miss the cache.

**Bytes on small machines** were not measured after these changes.

| single trials on `flood`, in a sitting where `bc2a405` used 821 and 770 | core-seconds |
| --- | --- |
| six shards a core | 633 |
| two | 611 |
| one | 602 |
| two, with batches not packed | 593 |
| two, with the JIT's limits on inlining halved | 592 |

These differ by little more than the noise. Packing stays because it costs little here and a byte costs more on separate machines, which is only reasoning.

**Storing lasting state.** An array that grows at its end, as a book's years do, was stored 2.4 to 7.0 times over in a model of one shard's images, because small
blobs were merged and those with garbage dropped. Keeping eight small blobs instead of four, and up to 512 KiB of garbage, made that 2.1 to 4.4. Twelve gave 1.9 to 3.8, but a restore
fetches the whole bundle of each.

**Allocation.** A third of all that nodes allocated was the encoding of blobs' pieces, which grew a buffer twice and copied it again. A piece is now copied once.

**Dropped.** Barring the JIT from inlining some thirty methods that run once for a segment cut the bytecode that it inlined by a quarter, but not its time, which was 11 to 12 s
on each of two nodes either way. A young generation of 384 MiB instead of 256 showed no gain, and cost small runs 80 MiB a node.

## What remains
Shares of a sampled profile of `flood` on 8 nodes, taken after the first step (`5b50de5`):

| share | where |
| --- | --- |
| 37% | objects: the model, stubs and loops 26, the merge 7, taking turns 4 |
| 13% | network threads, with checkpoints' copies |
| 12% | the JIT, about 11 core-seconds on each node |
| 10% | making and taking in batches |
| about 10% | checkpoints: taking, uploading and writing them |
| 6% | garbage collection |

**Wrong guess.** We expected the gains of a prototype that ran at 55 ns a request. But it had no checkpoints, one JIT and no scheduler. And here the
time seems to be in the first touch of each segment and each channel, long after it was written and often on another core: the hash costs 0.4 ns a word in a microbenchmark, and three times that in a run.

**What would be needed** for half, by reasoning: rounds of the merge that fit in the second-level cache; shards that stay on one core; claims that never leave their shard, as on larger clusters;
checkpoints less often where a replay is cheap; and compiled code that nodes share or keep. None of them is worth more than a tenth alone. On `evening` nine tenths of the time is the model's own loop, so the data path can't close that gap.
