# What a request costs on `flood`

**Problem.** At `baseline`, `flood` on 8 nodes of 4 cores took 49 s and 1,030 core-seconds; the plain loop needs about
50. A sampling profile (async-profiler, on a busy machine) had no single peak:

| share | where |
| --- | --- |
| 33% | the run loop, of which the model's arithmetic was 6 and the merge 8 |
| 16% | the JIT: 2,100 optimising compilations on each node |
| 13% | checkpoints: taking, hashing and writing them |
| 10% | network threads |
| 9% | garbage collection |

Counters on `medium` showed that segments were not short (427 words between shards, 570 within one; 6 KB a packet), as
we had guessed they were. But queues allocated 7.5 GB of arrays, and copied nearly every word once more in growing.

**Result.** One 32-core VM, 8 nodes, 4 GiB heaps, alternating runs. The remedies were measured together.

| | `baseline` | `16f8ce5` |
| --- | --- | --- |
| seconds | 55.1, 45.0, 48.9 | 31.8, 33.2, 31.5 |
| nodes' core-seconds | 1,129, 1,008, 1,033 | 776, 806, 779 |
| of which workers | 510, 513, 516 | 522, 536, 515 |
| network threads | 139, 136, 141 | 87, 90, 90 |
| optimising JIT | 110, 118, 120 | 47, 49, 46 |
| disk threads | 105, 67, 67 | 43, 48, 47 |
| pauses, summed over nodes, in seconds | 65, 41, 46 | 8, 9, 9 |
| largest resident GiB | 4.1, 4.1, 4.1 | 2.2, 2.9, 2.6 |
| with the group's node lost half way, once | | 34.1 s, 3.4 GiB |

Once each, `baseline` first: `tree` 5.2 and 4.0 s, `stencil` 5.0 and 4.0, `tally` 7.2 and 8.8, `fanout` 2.6 and 2.5,
`firehose` 6.5 and 6.2.

**Kept.**
- Logs live in recycled slabs (`Spool`), and spare queue arrays may take a sixteenth of the heap. Both used to live just
  long enough to be promoted. A queue grows by chaining arrays (`Overflow`).
- `NodeJvm`: a fixed young generation, huge pages, and tenfold thresholds for the optimising JIT. On otherwise equal
  code, while the VM's host was busy: 69.9, 58.3, 44.0 s without, and 46.8, 52.1, 38.9 s with.
- A shard's packets leave in one `Burst`, and skip the transport within a node. One network thread for four cores used 46
  core-seconds where two used 61 (on 160 periods, as in the table below).
- Queues are packed in checkpoints (`QueueCodec`), and batches that bring the same small value share a cell.
- The merge compares packed numbers without branches: its matches fell from 3.0% of the profile to 1.0%.
- The channels' hash is a weighted sum: 0.53 ns a word against 0.94 in a microbenchmark. It is linear, so it is a little
  weaker: by reasoning, changes to the top bits of several words cancel about once in 2^32 times.
- Children are born newest first. `tree` with 524,288 objects ran out of memory on three 512 MiB heaps, and now keeps at
  most 185 MiB alive on each. Births that never stop can keep an older child waiting.

**Single trials** on 160 periods, which show only large effects:

| change | seconds | workers' core-seconds |
| --- | --- | --- |
| none, twice | 24.0, 20.5 | 273, 286 |
| queues not fetched ahead | 24.4 | 313 |
| outboxes fetched ahead too (dropped) | 19.9 | 277 |
| slices of 12 ms, not 4 (dropped) | 21.5 | 306 |
| a young generation of 256 MiB, not 768 (dropped) | 21.5 | 277 |
| one network thread | 18.4 | 285 |
| 1 or 2 shards a core, not 6 | 20.1, 17.3 | 271, 278 |
| 3 shards a core, one network thread, outboxes fetched ahead | 16.5 | 272 |

**Wrong guess.** SHA-256 seemed to miss the processor's instructions under the new thresholds. Two JIT options changed
nothing: all those samples were from a node's first four seconds.

**Still missed.** Flink takes about 29 s. The workers' time did not fall at all: what the merge and the hash saved was
presumably spent on the copy into the log, on packing, on longer spells in profiled code, and on busier sibling threads.
It is about 250 ns a request, spread over stores to cold outboxes, loads from cold queues, and the receipt's fold.
Checkpoints' share of the time was not measured alone; disk threads and the pool that hashes blobs are 8% of the
core-seconds. Next would be fewer shards on large nodes, and a queue format that names a repeated future once rather
than in five words of every request.

**The sampling loop** of `evening` runs as fast in the engine as in plain Java (18 against 22 µs on a busy machine), and
is fully compiled about 20 ms after it first gets hot.

**Unexplained at the time.** On the 32-core VM, the first 20 periods of `evening` took about 4 s each, both at `baseline` and after
these changes, and the whole did not finish in 150 s. That is 34 µs of the workers' time for each assessment, where a
profile of the first 4 periods on another VM showed 20 µs in the loop and little else. We did not learn whether that VM
is slower with all its cores busy, or whether work is repeated after shards move. [Later runs](../docs/performance.md)
showed the first: no shard rolls back, and the plain loop slows down too.

## A second round: few gains

**Method.** The quiet VM, 8 nodes of 4 cores and 4 GiB. `flood` was cut to 160 periods, and `evening` to 2,500 samples.
Each variant ran once unless more figures are given, and all gave the same bytes. The VM's speed drifted by 10% within
a sitting, so a row can only be compared with its own control, and an effect under 5% could not be seen.

**What limits `flood`.** About 4.5 s pass before it reaches full speed. After that a period takes 55 to 60 ms, or 65 with
checkpoints, and 25 or 26 cores are busy. We guessed that scheduling left the rest idle. But in a trace of every slice no
shard was busy for more than 45% of the time, the nodes were within 13% of each other, and no order of service helped.
Whatever we changed, the time for a period followed the workers' CPU time, which has no peak: about 470 ns for an
assessment and its claim. The likely cause of the idle cores, not proved, is that only two periods may be open, so
that every pause of one node stops the others. Flink is told the indexes beforehand, and has no such limit.

| tried on `flood` | with | without | |
| --- | --- | --- | --- |
| a future's name in 2 words, not 5; share of the workers' profile in a region's sending | 6.6%, 7.4%, 7.5% | 10.4%, on another VM | kept |
| a large initial image cut into up to 16 packs; seconds to store the submission | 0.20 to 0.24 | 0.34 to 0.46 | kept |
| six limits on inlining; the optimising JIT's core-seconds | 23, 25, 24 | 30, 29, 32 | kept |
| XXH3 optimised early; its share of the workers' profile | under 1.5% | 4.1% | kept |
| 96, 64 or 48 shards; seconds | 14.3, 13.2, 14.6 | 14.4 | dropped |
| 6 or 8 workers a node; seconds | 13.8, 14.3 | 14.0 | dropped |
| hubs charged an eighth of their time by `Rota`; ms a period | 56.0 | 59.0 | dropped: within the drift |
| the same, and heavy shards favoured | 68.5 | 63.0 | dropped |
| no `Waves` | 68.5 | 63.0 | dropped |
| a merge that sorts all its queued keys at once; workers' core-seconds | 215, 211 | 213, 215 | dropped |
| queues fetched 4 cache lines ahead, not 16 | 220 | 215 | dropped |
| compact headers and more inlining; seconds | 14.3, 13.9 | 14.0, 14.4 | dropped |
| the cache of classes, on nodes and client; seconds | 13.9 | 13.7 | dropped |
| another collector in the client; seconds from its start to the end of the check | 0.97, 0.76 | 1.00, 0.95 | dropped |

The sorting merge was the one new design. The tree of losers waits for memory at each step, since only one choice shows
where the next must look, and its peeking was 10% of the profile. So a merge of 24 senders or more read every queue from
end to end, radix-sorted the keys up to the first place where a sender might still put a request, and fetched sixteen
requests at a time. Peeking fell to 6%, gathering and sorting took 5% and fetching 3%, and the merge as a whole rose from
14% to 17%. The same trial stopped touching the lists of futures of segments that have none, to no visible effect.

**`evening` lost its time in the compiled loop.** The loop is the same bytecode as the peers', but once it is inlined into a
method that also sends, the JIT runs out of registers: two turns take 53 instructions, with constants loaded again, against
49 when it is compiled alone. On ten periods, in workers' core-seconds, with one sitting to a row:

| as it was | not inlined | not unrolled | `LoopUnrollLimit` 120 | 250 | 500 |
| --- | --- | --- | --- | --- | --- |
| 319 | 279 | 331 | | 285 | |
| 298 | | | 270 | 275 | 294 |

`NodeJvm` now sets 120, which needs no knowledge of the program. The peers keep the JVM's default, and were not tried
with it. With 96 shards `evening` kept 28 cores busy, and with 192 it kept 30, so six shards a core stay.

**Result.** In [the full runs](../docs/performance.md), `flood` took 28 to 29 s where it had taken 30 to 31, but Flink too was
faster in that sitting. `evening` took 146 to 150 s, which is no gain at all, though the short trials had promised a tenth.
The trials above were made before policies began to sample a whole period ahead of its index, which changed the method that
the loop is compiled into. We did not learn whether that, or the longer loop of the full size, is why the gain did not appear.

**The young generation,** on the whole of `flood`, seed 1, in alternating runs at `7ab29ff`. The first round was on a fresh VM.

| | first round | seconds | core-seconds | largest resident GiB |
| --- | --- | --- | --- | --- |
| 256 MiB | 39.4 | 29.6, 29.7, 29.7 | 728, 743, 744 | 2.1 |
| 768 MiB, and `AlwaysPreTouch` | 30.9 | 28.9, 28.2, 28.0 | 726, 714, 715 | 3.2 |

The second is 5% faster, but every node then holds 3 GiB from its start, which comes 2 to 3 s later. That is a poor default
for small runs, so 256 MiB stays, and a cluster that stays up can be given the two options.

**What would be needed.** On `flood`, a fifth of the workers' time and all of the network threads' goes on carrying 28 bytes a
claim between processes and on checkpoints, which Pekko in one JVM does not pay. Only fewer bytes, or placing policies with
their books, would cut that. On `evening` the arithmetic is 90% of the workers' time and is the same for everyone. To be
ahead of Pekko there, Idem would have to run the loop faster than it does, by enough to pay for its start, for eight JITs
and for its network.
