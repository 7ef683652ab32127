# Stubs as cursors, and what sending still costs

**Problem.** Each channel took a new array in every turn and stored it in an old outbox, which dirtied a card for the collector. Each request went from its stub through that outbox. [The design](queues-in-blocks.md) has the remedy; this page says what was built of its sending side.

## Where the code departs from the design
These choices were reasoned, and the other way was not built.

| designed | built | why |
| --- | --- | --- |
| Blocks by bumping a pointer, and compaction of sparse pages | A slab allocator, with two sizes for each power of two | A block never moves, so no holder needs code to follow one. |
| A channel as a row of a `long[]` | `Outbox` stays, and sending changes only its numbers | Storing a number dirties no card, and the program holds an object for each channel anyway. |
| A chain of blocks, joined as it is logged | One block that grows by copying, up to 32 KiB | A block is then a segment, and nothing needs joining. |
| `Sealer`, after 64 turns | `BatchAssembler` logs a long segment as its turn ends, and the rest as the slice does | The next turn writes in the same block. |
| No shortcuts | They stay, and copy from the outbox's block | The words stay in the block until they are logged, so they need no rewinding. |

**What failed.** At first a shard kept an empty page for each size of block. Five tests of memory then went over their bounds, by up to 8%. Now it gives those pages back whenever it leaves its thread.

## Gains
`flood`, seed 1, on eight nodes of 2 GiB, on a machine of 32 cores without AVX-512. The four builds took turns, and every byte was right.

| build | core-seconds | seconds |
| --- | --- | --- |
| `baa36e7e`, before | 886, 757, 834 | 41.2, 32.5, 34.9 |
| `239348a0`: cursors alone, with a copy into the old inboxes | 788, 788, 796 | 34.2, 33.2, 33.6 |
| `1fdea116`: also inboxes in blocks, cheaper turns, and other work | 768, 729, 873 | 32.4, 30.4, 36.5 |
| `75f5e129`: also the new packing, blobs' slices, and no sampling for leaks | 778, 724, 697 | 32.1, 30.1, 29.1 |

Each step's median is 3% to 6% below the last, and the three together 13%. **No single step's gain is larger than the spread of the runs before it.** The plan expected 14% from cursors alone.
The last row's three changes were not timed apart in whole runs.

Small programs, before and after cursors alone, on four nodes of a quiet machine of 32 cores, alternately, in seconds. `tally` has no figures, since its judge outlasted the time allowed.

| | before | after |
| --- | --- | --- |
| `tree` | 4.14, 4.27, 3.85 | 3.91, 3.86, 4.04 |
| `stencil` | 6.22, 5.93, 6.22 | 5.21, 5.35, 5.33 |
| `fanout` | 3.31, 3.55, 3.10 | 3.32, 2.96, 3.42 |
| `rally` | 8.58, 8.33, 9.10 | **10.02, 8.22, 10.01** |

`rally` may have lost a sixth. Its shortcuts now copy from a block that grows through the slice. That was not profiled, nor timed again once the inboxes had changed.

## Where the time goes now
One profiled run of `flood` on eight nodes of four cores, on that machine, with both ends in blocks and before [the new packing](packing-columns-in-pairs.md). It took 795 core-seconds, and two runs without the profiler 687 and 656.
With every core busy, the model's own code takes about twice as long as on four cores.

| ns a request, over the whole run | |
| --- | --- |
| the model, with its loops and stubs; of which stubs about 9 | 91 |
| the network's threads | 42 |
| the JIT | 41 |
| hashing, packing and logging | 21 |
| the collector | 21 |
| taking batches in | 20 |
| the disks' threads | 19 |
| ending a slice, and sending its batches | 17 |
| taking checkpoints | 14 |
| merging | 13 |

**Checkpoints made most of the garbage.** In 20 s, two nodes allocated 13.9 GB. Of that, 5.3 were a blob's pieces being cut, encoded and decoded, for each disk. They now travel as slices of the blob and of the frame.

**A young collection costs in proportion to the old generation.** On a quarter of `million-short`'s objects, with two nodes of 6 GiB, a young generation of 768 MiB in place of 192 took the collector from 64 ns a request to 45, and left the workers at 146 (one run each).
So it is now an eighth of the heap, up to 256 MiB a core. A full collection still comes every few seconds there.

## What gained nothing
- Slices of 16 ms in place of 4: 665 core-seconds, against 687 and 656.
- Less inlining, to spare the JIT. On 120 periods of `flood`, on two nodes of two cores, one run each: unchanged 125 core-seconds, of which the JIT had 16; with 23 more rules against inlining 131 and 15; with `MinInlineFrequencyRatio=0.2` 127 and 16; with `MaxInlineLevel=6` and `FreqInlineSize=150` 123 and 13, but slower workers.
- We guessed that logs' pages were dropped and made again. A count showed 571 MiB made for 3,892 used.

## Not built
- **Lists of marks, and rows in segments.** They were expected to gain 3 ns, a hundredth of the above.
- **Digests and muting,** which only [copies of a shard](copies-of-a-shard.md) need.
- **Fewer batches.** About 35 ns are paid by the batch, spread over dozens of methods, and there is a batch for every pair of a policies' shard and a books' shard in every slice. Fewer shards for the books should be tried next.
