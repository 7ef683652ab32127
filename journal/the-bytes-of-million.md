# The bytes of `million`, and what stands between it and its target

**Problem.** On 64 machines of eight cores, [`million` ran at a pace of 265 s](night-at-full-size.md#million-beside-the-release) against a target of 130, with 58% of the cores idle. Each machine sent 49 MB for each result.

**Finding.** Half of those bytes are assessments, which were within a third of their entropy. The run waits for the machines that their hypervisors stall. We took an eighth off the requests and a tenth off the checkpoints.
Every other remedy that we could think of is worth a twentieth or less, by a model.

## What the bytes are
The first three rows are from the machines' own counts, in windows of 10 s. The parts of the first are computed from the job's sizes, and from counters that we added to a 32nd of the coast on four local nodes.

| MB that a machine sends for each result | |
| --- | --- |
| requests, in windows with no large loss | 33 to 35 |
| &emsp;136 million assessments, at 11.4 bytes with their segments' headers | 24 |
| &emsp;claims to the 64 books that are too large to share a shard with their policies | up to 4.5 |
| &emsp;strikes, and the books' totals | 1.7 |
| &emsp;batches' headers, acks and interim checkpoints: the remainder | 3 to 5 |
| checkpoints: 2.7 to 3.7 GB every 20 periods, three times over | 10 |
| replays, fetches and moves | 4 to 6 |

On the cut, a third to a half of a checkpoint was the period that waits for its index. About as much was the books' years, which were stored twice.

## Why a hop is slow
A period's assessments leave all the regions at once, which is 25 MB from each machine, in 400 KB for each peer. Sockets take all of that, so the trace calls the whole wait `network`.
A byte costs its machine 1.7 ns in our threads and 4 ns in the tunnel, at each end. On a machine that loses half of its time, the burst lasts 0.3 to 0.5 s. The busiest book's claims are another 26 MB into one link.

**A wrong guess** was that one network thread is the limit. There are four, and together they never had a whole core.

| machines, by the share of their runnable time that was stolen | seconds of the path's 190 on them, or on a hop with one of them |
| --- | --- |
| the worst 6 of the last 10 s | 66 |
| the worst 10 | 86 |
| the worst 10, as a share of all their time | 107 |

## What we changed
**Columns.** A loop packed runs like the real ones, on a busy AMD EPYC. These are the best of three runs, without the segments' headers.

| | bytes of an assessment | of a claim | ns to pack an assessment | to unpack it |
| --- | --- | --- | --- | --- |
| as it was | 10.66 | 18.93 | 4.0 | 2.4 |
| to the bit, above the least step or word (`32684668`) | 9.03 | 17.34 | 7.8 | 3.8 |
| **doubles in seven bytes, and no sign on steps that never fall** | 9.24 | 17.52 | 5.6, and 7.3 in the worst | 2.6 |

An assessment has about 8.1 bytes of entropy, nearly all in the mantissa of its intensity. On the cut it went from 10.6 bytes to 9.5, with its headers.

**Arrays that are being filled.** Their new chunks went into a blob that was mostly dead by the next checkpoint, and were then stored again. A chunk now goes with the survivors at once, if most of its array is unchanged or zero.
In one run of the cut each, images stored 194 and 189 MB of new chunks of arrays, and stored 139 and 43 MB of them again.

**That change broke runs,** until the whole suite found it. Wiring, recordings and round trips take an image as one blob, and relied on a first image having nothing apart but queues. One with a mostly empty array now had,
and lost it: the run failed with a damaged image. We had run the tests of checkpoints and the main job, whose books make their arrays after the wiring, and had not read the other callers. `ImageTest` has the case.

## What the other remedies are worth
We wrote a queueing model of the loop, with a link each way and a core for each hub, and no faults. Each of its machines is as slow as the real one was in those two seconds. It is a model with one fitted number,
the rate of a link: 330 MB/s gives 156 s, where the real path less its faults comes to about 165. The rows are means of three seeds.

| seconds for 400 periods | links of 260 MB/s | of 400 |
| --- | --- | --- |
| as it was | 203 | 147 |
| **with the two changes** | 186 | 140 |
| and a period more on its way, with the checkpoints that this needs | 192 | 134 |
| or the same if checkpoints did not grow | 177 | 128 |
| or checkpoints without any waiting requests | 176 | 136 |
| or no claims between machines | 173 | 131 |
| or no stolen time | 114 | |

| not built | why |
| --- | --- |
| Running a period further ahead | Its checkpoints take the gain, and it [harms one machine](room-for-logs.md#not-kept). |
| [Leaving waiting requests out of checkpoints](staggered-checkpoints.md) | It changes what a commit means, for 3 to 5%, or a tenth with a deeper pipeline. |
| [Leaving out the most stalled machines](stolen-time.md), as larger clusters do | With free moves, ten of them gain a tenth. But stalls wander: on the trace, that rule would have moved about 1,000 shards, many of them by replay. Choosing once, at the start, gained nothing. |
| Sending no more than a header for what a replay repeats | The waits behind such repeats were 7 s of the path's 218. Credit depends on their arrival. |
| A quicker start | The client's 17 core-seconds have no part over a seventh. Wiring takes 4 s of one thread, so 7 s to the first result is out of reach. |

In a warm profile of the cut, sampling and the collector had 11% and 8%, and no method of the engine had over 2%.

## What stands in the way
Without faults or stolen time, the model takes 114 s on the slower links, and the start adds 10 to 16. Faults were another 50 s of the real path, at about 2.5 s each: a verdict, and then ten seconds' work replayed by one core.
So **130 s needs both steady machines and faults that cost nothing.** The floor of 55 s takes every link to be evenly loaded, but the group's alone must carry 42 MB a period, which is 56 s at 300 MB/s.

## No regression on one machine
`505b6631` and `98be6ca4` took turns on 32 quiet virtual cores without AVX-512, on four nodes, with the right bytes. The first run was on a fresh machine.

| | `505b6631` | `98be6ca4` |
| --- | --- | --- |
| `flood`, seconds | 36.1, 24.5, 25.3 | 24.7, 23.1, 24.1 |
| its core-seconds | 743, 600, 617 | 554, 540, 547 |
| `transpose` with heaps of 4 GiB, seconds | 42.3, 50.6, 55.0 | 26.3, 27.4, 26.5 |
| its core-seconds | 446, 484, 435 | 340, 339, 339 |

At `87cd26e0`, `million-short` took 85.3 and 85.7 s there, and 2,194 and 2,218 core-seconds. A run before those, on the fresh machine, was stopped after 150 s with its generator, having waited 196 core-seconds for its host.
