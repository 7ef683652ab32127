# More room for logs

**Problem.** `million-short` took a checkpoint every 2.3 periods, each because a node's logs had reached an eighth of its heap. A checkpoint of this job costs about the same however much it frees,
since it holds every object and whatever is queued. Half of each heap was unused meanwhile.

**Method.** The cut is an eighth of the coast, with its own policies, events and books, for 30 periods: 934 million requests. Four nodes of two cores and 2 GiB shared four cores of a busy Zen 5, under async-profiler.
Equal runs differed by a fifth in core-seconds there. So the figures are in *units* of a fifteenth of the same run's sampling, which no change here touches. A unit is about 1.2 ns a request.
*Steady* leaves out the first 40 s, in which four cold JVMs compile. Every run gave the same bytes.

| one run each | GB written to disks | snapshots | store | network | collector | steady, in all | the whole run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 11.1 | 16 | 25 | 26 | 14 | 213 | 264 |
| **extra room** | 5.2 | 6 | 12 | 20 | 11 | 176 | 225 |
| that, and no moves | 3.0 | 3 | 3 | 15 | 4 | 131 | 196 |
| extra room, and policies in their books' shards | 8.0 | 8 | 13 | 20 | 11 | 176 | 236 |

**Decision.** A run that is alone on a node gets up to a fifth of the heap more for its logs, less whatever its state takes beyond two fifteenths. State, logs and images then come to about two thirds of the heap at most.
State is known only as of the last checkpoint, so this is a bet. It is hedged as shared tasks are: if the heap fills after the room was used, the run goes on from its checkpoint without either.

A quarter of the extra room is kept for the wait between the call and the commit. A book that must stop before its trough stores a whole period's claims.

**A vicious circle.** At first the state was taken as the last checkpoint had estimated it, with its queues, and with small arrays at thirteen times their size. So one checkpoint at a peak took the extra room away, and the next could not wait for a trough either.
Queues now count only in their own account, and small arrays count once. Placement uses the same estimate.

**What it costs.** A loss replays up to three times as much, where memory had been calling for the checkpoints. The scheduler still calls for one when a replay would be too long. A move replays as much more.

## At full size
These are the first 24 periods of `million-short`, by `idem run` on four nodes of 8 cores and 16 GiB, on 32 quiet virtual cores of an AMD EPYC without AVX-512. Both builds had the extra room and [the damper](losses-among-hundreds.md) of moves. They took turns, and gave the same bytes.

| the nodes' core-seconds | all | workers | network | store | collector | compilers | shards moved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 1,825, 1,601, 1,543 | 1,160, 1,241, 1,192 | 123, 128, 113 | 114, 46, 51 | 299, 69, 68 | 74, 74, 76 | 0, 3, 0 |
| without moves | 1,498, 1,488, 1,483 | 1,161, 1,158, 1,146 | 110, 111, 108 | 46, 47, 49 | 65, 65, 65 | 73, 68, 74 | |

A commit then came every six periods, and stored 1 GB. The first run was on a fresh machine, where memory is slow when it is first touched: its young collections took 87 s, against 12.

**The workers are what is left,** at about 160 ns a request. By `evening`'s time on such machines, a sample takes 1.3 ns when both threads of every core are busy, so sampling alone is about 70 of those. That is 700 core-seconds of the whole job's target of 1,800.
On the cut no other stage is over a ninth of the workers' time. The largest are merging, serving claims, claiming, striking and assessing, and the receipt's hash alone is a chain of 24 cycles in each request.

**Two checkpoints came before the first result,** 2 and 6 s after the shards were placed. They took 28 and 27 core-seconds in cold code, against 6 for a later one, and wrote 2.2 GB. The first one's cost is now guessed from the size of the wiring's state.
Guessing from the number of objects did nothing, since the call came before any shard had reported them.

### Before and after
`34a3c6416` and `6c11e118` took turns at the first 14 periods, on the same kind of machine and nodes. The second has all our changes, and others' too, among them the damper and the record of objects. All six runs gave the same bytes and receipt.

| | the machine's core-seconds | seconds | GB written to the disk |
| --- | --- | --- | --- |
| before | 1,321, 1,038, 1,105 | 55.9, 39.7, 43.8 | 19.7, 20.5, 24.4 |
| after | 1,254, 970, 1,001 | 64.6, 36.9, 38.5 | 20.9, 9.4, 12.8 |

So the medians fell by 9%. **Each build's first run was slow, and the new one's was the slowest in time.** We suspect fresh memory, of which larger logs touch more. The later first checkpoint was not timed alone.
The whole job was not run. At the 47 to 52 core-seconds that a later period took, it would come to 2,300 or more, so **the target of 1,800 is missed.**

## Not kept
| idea | why not |
| --- | --- |
| Counting the state twice, as a margin | The engine's estimate is about twice the truth for small objects already, so the extra room was often nothing. That run wrote 6.0 GB. |
| Policies in their books' shards, as on many nodes | It is the last row. Assessments are smaller than claims, but a shard then never has a trough. |
| Trimming a log by the acks that have come by the commit | By reasoning, it now saves a tenth of the checkpoints that are left, or 1% of the run. |
| Leaving out of an image what was sent after its sender's checkpoint | Without moves the troughs are found, and queues are 20 MB of an image of 130. |
| Having the catalogue run two periods further ahead | On 64 machines most of the critical path goes through the catalogue, with two thirds of the cores idle, so it might gain there. But on the cut the books' queues rose to 1 GB and never ran dry. The run wrote 32 GB and not 8, and took 400 units and not 290. |

## Other programs
`34a3c6416` and `e55559ec` took turns at `bench/run flood --nodes 4 --seed 1`, on a VM without AVX-512 whose host was busy. The old build took 698, 567 and 499 core-seconds, and the new 571, 581 and 625.
The old build's quickest run was the only one that hardly waited for the host, so **that shows no gain, and does not rule out a loss.** The new build also records its objects for reuse. Its peak memory was 5.8 to 7.3 GB, against 5.4 to 6.6.

In profiles on four cores, `transpose` spent over half of its time on checkpoints, since each round logs the whole matrix. A third of the nodes' time in `tree`, `stencil` and `auction` was compiling and control, and over half in `fanout`. We changed nothing for those.
