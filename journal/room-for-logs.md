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

**What it costs.** A loss replays up to three times as much, where memory had been calling for the checkpoints. The scheduler still calls for one when a replay would be too long. A move replays as much more.

## Not kept
| idea | why not |
| --- | --- |
| Counting the state twice, as a margin | The engine's estimate is about twice the truth for small objects already, so the extra room was often nothing. That run wrote 6.0 GB. |
| Policies in their books' shards, as on many nodes | It is the last row. Assessments are smaller than claims, but a shard then never has a trough. |
| Trimming a log by the acks that have come by the commit | By reasoning, it now saves a tenth of the checkpoints that are left, or 1% of the run. |
| Leaving out of an image what was sent after its sender's checkpoint | Without moves the troughs are found, and queues are 20 MB of an image of 130. |
