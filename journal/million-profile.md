# Where a million policies' time goes

**Problem.** A request cost 0.8 µs in `million-short`, over twice what it did in `flood`. The [data path was rebuilt](queues-in-blocks.md) from a profile of that, but was measured only on cuts of the job.
At the full size, eight periods then took over 90 s on 32 cores, half of which were idle.

**Finding.** The whole job gives the right bytes, for under half the CPU that it took. It did not get quicker in any of our runs. It stores 100 GB of checkpoints, three times over,
and on one machine all of that goes to one disk. Nodes stop when their logs fill their share of the heap, and only a commit frees those. So the run goes at the pace of that disk.
This page only measures: no code was changed.

## The whole job
    bench/run million-short --seed 1 --nodes 4 --heap 12g --counters

The nodes shared 16 cores of an AMD EPYC with AVX-512, and ran under async-profiler. The machine had about twice as much work as cores, and its disk was shared too. So CPU and bytes mean more than seconds.
Each column is one run, and matched the recorded hash. The first was on 24 cores. The last adds [staggered checkpoints](staggered-checkpoints.md) (`95c245ae`), which were not kept.

| | before the rebuilding | `e041b9ca` | staggered | target |
| --- | --- | --- | --- | --- |
| core-seconds | 8,200 | **3,772** | 3,620 | 1,800: **missed** |
| seconds | 426 | 485 | 465 | |
| seconds to the first result | 53 | 41 | 49 | 12: **missed** |
| recoveries | | 0 | 0 | |
| the client's heap after a collection, and its resident peak | | 1.4 and 3.6 GiB | a peak of 3.4 | a heap of 4, which we did not impose |
| checkpoints, before they are copied | | 103 GB | 101 GB | |

## A request, stage by stage
The earlier profile is of 12 periods on four nodes of 4 cores and 10 GiB, on the same kind of machine, as busy: 340 s, 2,520 core-seconds, and one recovery though nothing had failed.
The new one is of the whole run at `e041b9ca`. Its samples cover 82% of the nodes' CPU time, and are scaled to all of it. The smaller stages are not divided quite alike in the two.

| stage | ns before | ns now | most of it now |
| --- | --- | --- | --- |
| **collecting garbage** | 276 | **74** | copying arrays, and scanning cards |
| **writing checkpoints** | 70 | **44** | the kernel's copy |
| **the network's threads** | 41 | **33** | nodes sent 366 GB, and three copies of the checkpoints are 310 |
| the model, without sampling | 38 | 32 | `Impacts.Builder.add` and `Claimant.claim` |
| **taking checkpoints** | 68 | **31** | objects 12, queues 8, tasks 6 |
| turns | 54 | 27 | the generated loops, and the history's hash |
| sampling | 104 | 25 | |
| stubs, outboxes, logs and packing | 46 | 19 | |
| **the store's threads** | 18 | **17** | SHA-256 and CRC of each layer |
| merging | 18 | 16 | |
| the JIT | 16 | 6 | |
| tasks, values, arrivals and the rest | 58 | 44 | tasks and their values 13, arrivals 10 |
| **all** | **827** | **368** | |

Each node had about 450 young collections and 29 full ones, which paused it for about 80 of the 485 s, and at most for 1.6 s. Its live data swung between 4.4 and 7.5 GB.
In one histogram, 3.7 GB were arrays of bytes, 1.6 GB arrays of ints and 0.4 GB arrays of doubles. A quarter of a million policies, with all the engine's records of them, were about 0.55 GB.

**A wrong guess.** We looked for a step that walks every object, and found none that matters. Checkpoints read every policy, but every policy has changed.
After a move each shard walks its inboxes (`ChannelTable.doubtArrivals`), which was 0.2% of the samples.

## What the run waits for
`idem trace` divided the first 140 s as follows.

| the critical path waited | share |
| --- | --- |
| **for a commit to free memory** | **43%** |
| for a core | 18% |
| for shards that had been moved, or was lost with them | 15% |
| for a checkpoint to be taken | 10% |
| for objects and tasks to run | 10% |

We had the staggered run print what each image held. It made 26 commits, and a checkpoint that went on to commit was under way for 355 of its 465 s. In the steady state, one covered two periods,
stored 3.8 to 5.5 GB, and took 8 to 30 s. The logs then held about 5 GB in all, which is 2.5 GB for each period.

| what the checkpoints stored | GB |
| --- | --- |
| tasks' arguments and results | 43 |
| queued requests, mostly claims that wait in books for the slowest policy | 26 |
| objects, and all else that was new | 26 |
| chunks that were stored again, to free old layers | 4 |
| batches that crossed the line | 1 |

Next to no task or queue is found again in the next checkpoint, since each lives for a period and an epoch lasts two. Nor did the stagger save much here.
A book can serve little until all its policies have claimed, which takes far longer than the second that it may wait.

## On a quiet machine
This is the first eight periods, by `idem run` on four nodes of 8 cores and 16 GiB, on a VM of 32 cores without AVX-512. The two builds took turns, with a limit of 105 s.

| | `bca03995` | the same, staggered |
| --- | --- | --- |
| seconds | stopped, stopped, 85 | 64, 87, 81 |
| the first and the eighth result, from the cluster's start | 54 and none, 28 and 91, 31 and 84 | 25 and 63, 26 and 85, 25 and 78 |
| the control group's last term | 2 or more, 3, 4 | 1, 5, 1 |
| the longest collection, in seconds | 2.6, 1.2, 1.1 | 0.9, 1.2, 1.0 |

The five runs that saved all eight periods gave the same bytes as the whole job. The disk took 420 to 570 MB/s on average, and the cores were idle or waiting for it for 44 to 54% of the time.
The two quickest runs are the two that kept their leader, so these figures show no gain from the stagger. The first run was on a fresh VM, and its collections took three times as long.
No run ended by itself without results, as [three earlier ones had](what-a-turn-costs.md#the-collector). A run that is stopped midway leaves about 20 GB behind, and that VM had 79 GB free, so a full disk is our guess.

## The next bottlenecks
They are in the order of their cost on one machine. None of the remedies has been tried.

1. **Checkpoints: 43% of the path that we traced, and about 120 of the 368 ns,** without their garbage.
   - *Commit less often.* A checkpoint's size hardly depends on how long its epoch was, and the logs' room sets that length. Queues and unstored images come out of the same quarter of the heap (`host/UncommittedBytes`).
     A log that spilled to its node's disk would write 2.5 GB a period, where checkpoints write 7.8. It would lengthen a replay.
   - *Store less.* Two thirds of the bytes are tasks and queues. A period's assessments follow from 2 million strikes, but a policy's checkpoint holds all 140 million of them.
   - *Copy less.* Each byte is hashed twice by its sender, as a chunk and as a layer, and each layer is a new array. Only small layers' files are written over (`store/TemporaryFiles`).
2. **A collection of over a second deposes the leader.** The leader changed with no fault in four of the six quiet runs, where we did not record why, and in both whole ones, which had no leader for 6 and 11 s.
   Elections begin after 0.8 to 1.3 s of silence (`ratis/RatisSettings`), whatever notice `node/PauseForecast` has given the node's judges. Nothing commits without a leader, so the nodes soon stop. They also warn, wrongly, that too few disks have answered.
   - We first blamed the first touch of the heap. With `-Xms12g -XX:+AlwaysPreTouch`, young collections of over half a second did fall from 83 to 1. But that run, on a machine with up to eight times as much work as cores, had nine leaders in 250 s, and we stopped it.
     The first three each lost office within 40 ms of the end of a full collection of 1.1 to 1.6 s.
   - A new election took up to 20 s and nine terms. Votes are synced to the disk that takes the checkpoints, where a small sync took a median of 111 ms during the run, and 0.4 ms after it. That may be why.
3. **The collector: 74 ns, and each node is paused for a sixth of the time.** About half of each young generation is promoted, since tasks' words, queues and images all live for a period or an epoch.
   In the first minute, 90 of the nodes' 463 sampled core-seconds were the collector's copying, as the heaps grew into untouched memory. Later that was 4%.
4. **Moves: up to 15% of that path.** The staggered run moved 49 shards in 18 steps, among four equal nodes. We suspect that a node which waits for a commit looks idle to the placer.
5. **The start: the first result takes 25 to 31 s on the quiet machine,** with the cluster's own start, and once took 54. On the busy one, the run was accepted after 7.6 s, the shards were restored about 4 s later, and the first period took the other 29.
   - That period runs while the heaps grow, beside a checkpoint of 4 GB, and beside the second period, whose result comes within 2 s of it in four of the six quiet runs.
   - The client has 4.1 s on one thread for the check and the wiring, of which 1.7 is `StateCopy`, and 0.4 for the partition. Packing is parallel already.
   - Restoring takes 6.8 core-seconds, of which 0.9 is `Class.forName`, once for each object and each reference (`LoadedProgram.classNamed`).

**For `million` on 64 machines of 8 cores,** the order may differ, since each machine has its own disk and a sixteenth of the state that a node has here. These are estimates.
At 368 ns, the work is 73 s of all the cores. A checkpoint is about 215 MB to each machine, or 0.7 s of a link of 300 MB/s.
An average claim takes about 95 ns to arrive, be merged and be served, all on its book's worker, so the busiest book's 520 million would take about 50 s.
