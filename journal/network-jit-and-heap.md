# What is left in the network, the JIT and the heap

**Problem.** Of a request's 340 ns in `flood` on eight nodes, [the network took 42, the JIT 41 and the collector 21](stubs-as-cursors.md). We looked for one cause in each.

**Finding.** Only the heap had one. The whole runs below are of `flood`, seed 1, on eight nodes of 2 GiB and 32 cores without AVX-512, with [fewer batches](fewer-batches.md). Each gave the right bytes.

| core-seconds | under the profiler | without it |
| --- | --- | --- |
| unchanged | 594, of which the network 65 and the JIT 75 | 532, 545 |
| writes gathered as in a large cluster, and up to four times as large | 610, of which the network 69 | 543 |
| the JIT's thresholds two to five times as high | 643, of which the JIT 41 | 623 |

## The network
`TransportBenchmark` sends bursts of four frames over loopback, and waits for each burst. These are CPU ns a byte, for both ends together, in one run on a busy machine.

| frames | 2 KiB | 16 KiB | 128 KiB |
| --- | --- | --- | --- |
| plain | 17.5 | 2.3 | 0.57 |
| TLS | 12.6 | 2.3 | 0.91 |

TLS is BoringSSL's already. It adds about 0.35 ns a byte, and the cipher is about half of its time. Netty's other allocator made no clear difference.

A burst cost about 100 µs before its first byte, so we guessed that fewer writes would save much. **They saved nothing:** the second row above counted 211,000 writes against 460,000.
Part of that fall is only larger buffers in the same system call, and a busy node's threads are seldom asleep, as the benchmark's always are.

A node of eight cores now has four threads for its network, where it had two. That is reasoned, from the 2 to 8 ns that a byte cost each end between separate VMs, and was not timed alone.

## The JIT
One node compiled 8,800 methods with C1, and 1,271 with C2 in 1,457 compilations. No method took over 4% of C2's time, and there were about 250 deoptimizations. So nothing is compiled again and again.

Higher thresholds nearly halved the compilers' time, and cost over twice that saving in slower code. Lower ones doubled C2's time on a small cut of the job, and the workers gained less than that. The thresholds stay.

## The heap
**Long pauses are first touches.** On a sixth of `million-short`, 14 of one node's 59 young collections took over 250 ms, and the heap was reaching a new height in nearly all of them.
On a fresh VM, the collector spent 34 to 38 s in the kernel during the first run, and mostly 1 to 4 s in later ones. So a node with a machine of its own now touches its first heap as it starts, whatever its cores.

**`rally` paid for a young generation that it did not need.** That had become an eighth of the heap, for `million-short`'s sake. A local node's now starts at the old size, and grows only if collections are dear.
These are alternating runs on four nodes of 16 GiB, on six cores of a busy machine.

| | seconds | the largest node, MiB |
| --- | --- | --- |
| `b6d3a6d5`; an eighth of the heap | 9.6, 8.0; 11.9, 11.0 | 790; 1,860 |
| `b6d3a6d5`; growing | 7.5, 7.1, 9.0; 8.6, 8.7, 9.0 | 815; 800 |

So its memory is back, and about half of its time. In one pair of profiles its turns took 5.6 s against the release's 5.0, spread over many small methods.
The cut of `million-short` took 180 core-seconds with a young generation that grew, and 183 with a fixed one, in one run each.

## What to try next
In the unchanged run the model and its loops take 170 core-seconds, with stubs and sampling. Logging, taking in and merging take 93, ending and scheduling slices 51, and spilling and checkpoints 56.
No stage is large enough to halve the whole. Only a cut that keeps a policy in its book's shard, with copies of the regions beside it, would remove several stages at once.
