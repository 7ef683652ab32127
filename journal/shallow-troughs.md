# Checkpoints of queues that never run dry

**Problem.** Checkpoints were a quarter of a request's cost in `million-short`, and over half of the bytes between nodes.

**Method.** We printed each image's size, and each book shard's queues over time. The cut was an eighth of the coast, with its own policies, events and books, for 16 periods: 452 million requests.
Four nodes of 2 GiB shared four cores of a busy Intel Xeon. Every run gave the plain loop's bytes.

**A wrong cut.** We first kept every eighth policy, and all the books and regions. The books' arrays of years and the regions' strikes then seemed to be most of each checkpoint, since they were eight times too large.

## The finding
| MB in one steady checkpoint | |
| --- | --- |
| the books' queues, and 30 of their state | 214 to 296, and once 127 |
| the policies and regions, of which 40 is their state between periods | 66 to 87 |
| batches in flight | 7 to 22 |
| all else | 3 |

The books stored a whole period's claims, though `QueueCycle` is meant to wait until they have served them. A shard's queues rose to 42 MB and fell to 14, again and again, since the next period's claims arrive while it serves.
A trough had to be a fifth of the peak, so none was found. The shard waited for 3 to 4 s, until the logs were full and the node had stopped its objects. It then took its checkpoint, mostly near a peak.

## The change
A *dip* is a fall of a third that is followed by a rise. We made each dip a trough too. Until the next one, queues count as short in the lowest quarter of their usual range.

| one cold run each | bytes written for each request | bytes between nodes |
| --- | --- | --- |
| before | 11.7, 13.9 | 18.4, 19.8 |
| shallow troughs | 10.0 | 16.4 |

Shards moved in all three runs, and a replay fills queues far beyond their usual peak. In the last, one small ripple also passed for a cycle, after which the real trough seemed too high. The range has since been that of the last few peaks.

## At full size it showed no gain
`ea37ee08` and `087ff257` took turns at `bench/run million-short --nodes 4 --seed 1`, on 32 virtual cores of an AMD EPYC without AVX-512. The second has all our changes, and others' to placement and reports. Every byte was right.

| | seconds | core-seconds | GB over loopback | usual wait for a result |
| --- | --- | --- | --- | --- |
| before | 154, 104, 90 | 2,964, 2,480, 2,389 | 138, 129, 118 | 6.0, 4.2, 3.7 s |
| shallow troughs | 103, 97, **180** | 2,548, 2,498, 2,976 | 124, 120, **196** | 4.0, 3.7, 9.1 s |

**The cut misled us again.** Here the usual wait is about two periods, so periods seem to end in pairs. A book's queues would then fall by half, rise, and fall to nothing, and the old rule already found that trough.
The new one could stop at the first fall, and store a whole period. That may be why the last run was so slow, with its heaps full. We have no trace of it, and the first run of the old build was slow too.

So a first dip after a deep trough no longer counts, and only a second in a row does. Pairs then behave as they did at first. **That rule has shown no gain yet.** It has not run at full size. One run of the cut, on a machine with five times as much work as cores, wrote 13.0 bytes a request, which is within the range of the old rule.
**Both rules were then removed,** since neither had shown a gain at full size. They are in `818d42fe` and `a31ef993`.
The next step is to print the images' sizes in a whole run, and to find what makes one run in three so slow.

## Not done
| idea | why not |
| --- | --- |
| Hashing each byte once, and not as a chunk and again as a layer | The second hash is 4 of 300 ns here, and less than half of that on a Zen. |
| Leaving out what was sent after the sender's checkpoint | That is [the stagger](staggered-checkpoints.md), and is all that is left in a trough. It waited for 1 s at most, which is less than a period, so its trial may have been unfair. |
| Trimming a log by the acks that have come by the commit, and not by the seal | By reasoning it frees a further half period of the policies' logs, for 15% fewer checkpoints. |
| A later first checkpoint | It comes 1.5 s after the start, when a large graph has served nothing, and writes every object again. That is 27 of 1,760 MB here. Placement learns the shards' sizes from it. |
| One interval in place of `CheckpointScheduler`'s rules | It would not have changed these runs, whose checkpoints were all called for by memory. It re-times every simulated test, so it needs a run of the whole suite. |
| No standbys | Their interim checkpoints were 44 of those 1,760 MB. Only faults on separate machines can show what they gain. |
