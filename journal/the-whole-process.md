# Accounting for the whole process

**Problem.** `flood` and `million-short` missed their targets by nearly half, and [the profile of the serving threads was flat](network-jit-and-heap.md#what-to-try-next).
So we counted every thread, and asked what the clock waits for.

**Method.** Whole runs with seed 1 under async-profiler, on a VM of 32 cores without AVX-512. Smaller trials used cuts of the job on four cores of a busy machine with AVX-512:
a *quarter* of `flood`, and a *sixteenth* of `million-short` with four samples. Every figure is one run unless several are given.

## Where the core-seconds went
| | `flood`, 4 nodes | `flood`, 8 nodes of 2 GiB | `million-short`, 4 nodes |
| --- | --- | --- | --- |
| sampling | 16 | 16 | 634 |
| the rest of the model, with its loops, histories and stubs | 142 | 125 | 542 |
| turns, and resuming frames | 40 | 32 | 87 |
| merging | 28 | 30 | 177 |
| hashing, packing and logging | 32 | 32 | 103 |
| taking in and unpacking | 26 | 22 | 102 |
| batches, scheduling and waking | 45 | 55 | 133 |
| taking checkpoints, and restoring | 20 | 28 | 187 |
| the store's and the disks' threads | 6 | 14 | 255 |
| the network's threads; of which in the kernel | 56; 29 | 65; 31 | 310; 212 |
| the collector; of which page faults | 21; 8 | 9; 1 | 361; 143 |
| the compilers | 46 | 73 | 67 |
| control, and all else | 26 | 36 | 33 |
| **the nodes** | **504** | **537** | **2,991** |
| of all that, in code that C2 had not compiled | 87 | 106 | 140 |
| seconds of pauses, summed over the nodes | 5.2 | 7.4 | 143 |

The client adds 16 to `flood`. The run of `million-short` was stopped after 190 s, unfinished and unchecked. Its VM's memory was fresh, and its host was short of cores.
Local nodes have no TLS, and nothing spins. The spot checks' processes took about a core-second each in the quarter.

**The generated loops are near their floor.** We read C2's code for them. Serving a request takes about 100 instructions, but the history's four folds and its store are a chain of about 29 cycles, which the receipt fixes.
A policy's claim takes about 150, of which the stub has 35. So the first two rows can't fall by much, and they alone are 141 of the 310 core-seconds that `flood` is allowed on eight nodes.

**The clock waits for pauses and for the start.** `flood`'s first result came after 5 s, and the next 120 periods lost about 2.5 s to cold code. From then on 68% of the cores were busy.
Only two periods are open at once, so each node's pause soon stops the others. With 12 GiB touched beforehand and a fixed young generation of 4, pauses fell from 5.2 s to 1.2, and 75% were busy. No hub's thread bounds it:
books' own code was 8% of the critical path, and waiting for a core 36%.

## What was kept
| change | measured alone |
| --- | --- |
| **A stub's slow path is one call,** so a stub with a future fits in its caller. Polls test one boolean less, and the JIT's thresholds name classes without wildcards. | `flood`: the regions from 32 and 31 core-seconds to 24. Matching wildcards had taken about 1% of the quarter. |
| **Threads share the spare pages of queues** (`BlockPool`). One takes a wave in and another serves it, so two fifths of the pages were dropped, made again and promoted. **Logs that grow don't count as garbage** (`FullGcPolicy`). | The sixteenth, with both: young collections from 258 to 212, and full ones from 9 to 4. |
| **A young generation of up to a fifth of the heap,** whose survivors take an eighth each at most, and promotion after one collection | The sixteenth: 212 young collections to 74, and the collector outside page faults from 4.4 core-seconds to 1.7. That run, and those of `flood` below, also grew it more readily, which [lost](#what-lost). |
| **A thread of C2's for each core.** A region's loop was seen to run in the interpreter for 0.7 s after a trap. | Not alone: the runs without it were spoilt. With it and the three above, `flood`'s first 40 periods took 2.3 to 2.6 s, against 2.9 to 3.3. |
| **Small arrays in checkpoints** lose their trailing zeros, and ints in order are stored as differences (`SmallArrays`). A frame names its method once for each image (`RecentStrings`). | Those arrays: 257 MB to 136 in the sixteenth, of about 1,030 in all; 96 to 44 in the quarter, of about 380. Taking the checkpoints was no quicker. |

**All together,** they took turns with the same build without them, on the sixteenth with a new seed. Two nodes of 2 GiB shared four cores of the busy machine, under the profiler. All runs gave the same bytes and receipt.

| | seconds | core-seconds, with the client |
| --- | --- | --- |
| without | 39.3, 37.9, 40.0, 37.7, 48.8 | 133, 128, 139, 131, 160 |
| with | 47.8, 33.4, 37.7, 35.3, 34.6 | 158, 117, 124, 119, 121 |

So the medians fell by about a tenth, and **every target is still missed.** Each build had one slow run, whose checkpoints cost twice as much; we did not find out why.
The whole of `flood` was not timed in turn with and without, and the whole of `million-short` has not been run with these changes.

## What lost
| idea | result |
| --- | --- |
| Reading a segment's place in the log, or in its queue, before writing it (`80016259`) | The sixteenth: packing and logging from 2.5 core-seconds to 2.9 and 3.1. Taking in did not change. |
| Reading the next 16 objects' state and frames, three levels deep, before their turns (`66179d86`) | The quarter: the walk took 2.4, and the turns got back about 1. We had expected cache misses for each object to be the main cost. |
| Policies in their books' shards, on two nodes | The quarter: 82 against 70. |
| The JVM's usual thresholds for C2 | The quarter on one node: C2 from 4.2 to 8.7, and the workers from 32 to 29. |
| Higher thresholds for C1 | The quarter: C1 from 4.8 to 3.8, and the workers from 39 to 43. |
| Growing a local node's young generation once collections take a hundredth of the time, and not a twentieth (`dbba1b63`) | The quarter: 23 young collections against 51, but longer pauses in all. `rally` took 5.3 to 7.1 s against 5.0 to 6.4, since it touched more fresh memory. |
| Half as many shards for the books | `flood`: 22.2 s and 454 core-seconds, where the runs before it took 20.5 and 21.4 s, and 447 and 455. |
| A thirty-second of the room for running ahead | That was the run of 21.4 s and 455, so it gained nothing clear. |

## What to try next
- **Fewer moves.** Moves were 6% to 9% of `flood`'s critical path, among equal nodes. Without any, four nodes took 20.5 s and 447 core-seconds. Eight took 21.0 and 490 against 24.2 and 543, but with more compiler threads and lower thresholds too.
  We suspect that loads are measured while the nodes still compile.
- **The start.** The nodes' cores idle for the first 2.5 s, and then compile while they work. With `idem cluster train`, the first result came 0.5 s sooner.
- **Fewer checkpoints.** With their copies they are about a fifth of `million-short`, and the logs' room sets how many there are.
- **An idle policy's period** takes about 0.4 µs of turns, marks and batches, with 100,000 policies on two nodes. The target is 0.2.
- **`transpose`.** In three rounds of it, hashing chunks was 10 of the workers' 26 core-seconds, and the disks' threads took 23.
