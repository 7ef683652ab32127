# Why the other programs were slow

**Problem.** `stencil` and `fanout` were about 30% slower than at `baseline`, and `tally` 6%. Two latencies also varied: the
way of a value to 50,000 holders, and the recovery of `tally`'s ledger.

All figures are single runs of 8 nodes with 4 cores on the shared VM, which was busy: equal runs of `stencil` differed by up
to 40%. So only large effects show. The final figures are in [performance.md](earlier-figures.md#the-other-programs).

## `fanout`: memory that is touched for the first time

Each holder gets its own copy of 100 KB, so a node allocates 625 MB at once. Since `baseline`, a node has had a fixed young
generation of 768 MiB, so all of that was fresh pages. A temporary probe timed the last holder's read:

| young generation | fill to the last holder's read | fill to the collector's result |
| --- | --- | --- |
| 768 MiB | 0.61; unclear, since shards moved and read again | 0.64, 0.34 |
| 768 MiB, touched at the start | 0.15 | 0.23 |
| 128 MiB | 0.16, 0.16 | 0.22, 0.23 |

Touching the heap at the start would make 3 GiB a node resident. We chose 64 MiB a core, and 192 at least, which leaves
one-core nodes as they were. With 192 MiB in place of 768, `medium` took 6.8 and 6.7 s against 8.8 and 8.4.
On `flood` the choice is not settled: in one pair, 256 MiB took 36.7 s and 637 core-seconds, and 768 MiB 38.1 s and 560.

Bytes were also unpacked from words one at a time. A bulk copy took that from 7.8 to 2.8 core-seconds.

**Wrong guess.** We blamed checkpoints for the slow runs, but the log showed none during one that took 0.52 s. They did spoil
the measurement: they can delay the saving of the first result more than that of the second. So nodes now log each result as it
is published, and we subtract those times.

## `stencil`: shards that were too small

With 192 shards of 21 cells, half of all requests crossed between nodes, a few to a packet.

| change | seconds |
| --- | --- |
| none | 9.2, 9.8 |
| the JIT's usual thresholds | 10.6 |
| a young generation of 128 MiB | 11.4 |
| no huge pages | 9.8 |
| two shards a core | 6.6 |
| one shard a core | 6.1 |

Large shards are harder to balance, so `Grain` chooses them only where they keep a tenth of all references from crossing, and
counts only objects that can call each other. The main job has few of those, and is unaffected. A mesh whose load is very
uneven may lose by this; we did not try one.

`Idem.serve` also suspended its caller even if the request was there. It now serves the request on top of the caller's frames,
and `ServeInMethodTest` has that request stop in each possible way. This was measured only together with the larger shards, and
its gain is within the noise.

**Not explained.** We did not isolate the loss against `baseline`, which itself took 7.0 and 11.1 s beside the first two runs.
The only steady difference was the kernel's time: 57 and 58 core-seconds against 35 and 49, and 35 with the small young
generation. `Rota` and `Waves` have no share worth naming in any profile, but were not switched off.

**Dropped.** A pool that leaves short tasks to the threads that are awake, to keep shards in one core's cache: 9.3 s against
9.6 with small shards, and 5.2 against 5.5 with large ones. Spinning before sleep gave 5.3, and conditional card marks 5.1, 5.7
and 6.5 against 5.5, 6.7 and 4.6.

## `tally`: a window that was too small

Half of the ledger's time is its own: 190 ns for each random access to 64 MiB. A plain loop pays 40 to 55 ns, but 175 as soon
as it has ten more hashes to do between two accesses, presumably since the misses then no longer overlap. That is 7.7 s which
the engine can't remove.

But the ledger also ran dry. One till sends half of all requests, and had a 66th of the budget for queues. Half of that
window, which is what was left when it was topped up, was gone before the credit had made its round trip.

| change | 8 nodes, 8 GiB heaps | 5 nodes, 1 GiB heaps |
| --- | --- | --- |
| none | 15.4, 15.7 | 19.8, 22.4, 19.9, each with a kill |
| every window eight times as large | 14.9, and twice the memory | |
| topped up every eighth of a window | 13.3 | 21.1, with a kill |
| and half of the budget shared by traffic | 13.1 | 12.1 |

The last two rows also have cheaper checkpoints, so the first column overstates the gain.

**It is slower than `baseline` again,** by 10% to 41% in five pairs of six at `42831eb`. `11b5d4d` took 19.1 and 20.5 s where that took 20.9 and 21.7, so
bounding the replay, with 13 epochs in place of 10, is a part of it. The ledger's shard is busy all the time. On its node, half of the workers' samples are the
ledger's own accesses, a tenth is checkpoints, and a twentieth the merge. A young generation of 768 MiB gave 21.1 s against 22.0.
We guessed that copying 73 MB to three disks every 1.8 s competed with those accesses for the cache.

**That guess was wrong: it was the collector.** A profile of CPU time hides pauses, and we had not read the collector's log. The ledger's node stood still for 4.8 s of 22.5,
where `baseline` did for 0.7. Each checkpoint was promoted, and the old generation crept through 3 GiB that had never been touched. Such a collection took
270 ms, and the same one took 19 ms once a full collection had let the memory be used again. Single runs on the shared VM:

| | seconds | pauses of the ledger's node |
| --- | --- | --- |
| `baseline` | 16.9 | 0.7 |
| as it was | 22.5 | 4.8 |
| a large image is no longer copied to append the batches in flight | 20.6 | 4.1 |
| and a full collection whenever the heap has grown by 768 MiB, or doubled | 15.2 | 1.2 |
| the same, by 400 MiB | 11.9 | 1.0 |

`flood` took 35.9 s without those collections, and 35.2 and 37.7 s with them, which is within its noise. `Heap` now counts only the old generation, and 384 MiB of it, since a review
pointed out that a large young one would have set it off all the time. A full collection of many small objects takes longer than these did; the doubling bounds how often that is paid.

## `tally`: recovery follows the last checkpoint, not the count served

The logs divide a recovery into a new leader and owner (0.1 to 0.3 s), the restore (0.1 to 0.4 s) and the replay. The replay is
all that varies: it covers whatever was served since the last committed snapshot. A kill after 3 million requests comes before
the first commit, and so never has more than those to replay. Later, the time is a sawtooth, whose top was at 10 million and not
at 30.

**Left as it is.** The top is close to the target of 5 s, for two reasons. The first checkpoint is slow and the first measure
of load is low, so the second interval is the longest. And a checkpoint falls into a long replay, and holds it up by about
0.7 s. Putting that one off would let a series of faults undo all progress. Taking checkpoints more often would cost every run.
[A later entry](bounding-the-replay.md) takes both up after all.
