# A second opinion

## The problem
One flipped bit on one node saved 21 wrong results of 22, with exit code 0. C2 has [faults](looking-for-faults-of-c2.md) that we keep out one by one, and our loop compiler is a compiler too.
Each step was computed once, so only a replay that happened to cover it could notice.

## A twin
A JVM has one compiler, so the second side needs processes of its own.

| option (only the last of each pair was built) | verdict |
| --- | --- |
| Each node starts a second JVM for twins | It halves the heap of a 4 GiB machine, and placement must still keep the sides apart. |
| Nodes that are kept for twins | The leader gives each coordinator its side's nodes. Nothing in placement, lending or recovery changes. The other side's nodes still get views, since their disks keep checkpoints. |
| Both sides wait until the other has offered the same | A shard offers 64 results at a time, in an order that depends on timing, so the two windows can be disjoint for good. |
| Only the run waits | The twin's hashes go into the ledger as *claims*. Its coordinator takes them for saved results, and nothing else sees them. |

A twin that has ended keeps its shards until the run ends, so both outcomes are compared in the leader's memory, and its machines can still be named. The queue sees only the run, and the twin
copies its ticket. As two runs they could deadlock: a twin that was crowded out would wait for the heaps that its run holds while waiting for it.

**Finding the first object.** The first version compared the histories' milestones. In the simulator it named no object in 8 of 9 disagreements, since the next milestone may be a quarter of the run away, and by then a
program with feedback differs everywhere. A history also leaves out what an object sends, so it would blame the receiver. Now both sides log how each turn ended, with a hash of what was sent. They end
many turns after the same requests, and the earliest that differs is the object whose product was flipped, unless its shard has moved since.

## Replaying a stretch
| what is recorded (only the last was built) | verdict |
| --- | --- |
| An epoch of a shard, as [planned](copies-of-a-shard.md) | It takes a whole checkpoint and seconds of batches, and ten times those seconds to replay without kernels. The replay needs links, credit and the relay, and any gap in the record is a false alarm. |
| The same work again in the node | It has the same compiler. |
| A turn of one object, or a task | It takes the object's heap, the words of its requests, and the values of the futures that it holds. The replay is plain calls. Faults can't touch it, since a record is whole or is dropped. |

Recording reads blocks after they were written and runs after they were served, so the code that is checked is the compiled code that always runs. An object that is not recorded pays a test for null in each
turn and step, and nothing for a request in a run.

A replay can't stop at the poll where the original was pre-empted, since kernels poll otherwise. So such a stretch is followed to the end of its request, or else compared only by what it has sent.
The first version stopped following once anything was sent. An object that sends itself its next request then had its state compared in one sample of eight, and a run of 30 s with a miscompiled comparison passed.

**A false alarm that was built and removed.** Comparing state also where an object waits for a future seemed safe: stop the replay at the `get` of that name. The simulator showed two differences in 355 schedules,
since a shard may hold two cells of one name, of which only one has the value yet.

States are compared by a digest that ignores sharing and the JDK's caches. Comparing images would be simpler, but a value that objects share in the node is a copy in the replay.

## Where replays run
Starting a JVM and loading a program took 0.7 s of CPU, which is 3% of 25 core-seconds. So nodes share one process, on a voter, and short runs get none. A run whose periods wait for the slowest node loses whatever
any node loses, so there is a second budget, of the clock. A node's first sample took 8 to 11 ms and later ones about 1, so the warm-up takes samples too.

## An audit in parts
The plan was to share the stretches of spot checks. That was given up, since the two want opposite things: a spot check may drop any record, and an audit may drop none.

| option (only the last was built) | verdict |
| --- | --- |
| Hash each object's state every so many requests, and run again to record the stretches that are picked | The auditor needs the cluster for a whole second run. Recordings must survive moves. The reference can't resume frames, and the state's digest has blind spots. |
| Keep every checkpoint and batch | Only the build that wrote them reads them, and the replay would be the engine's. |
| Keep each object's requests and replies, and repeat whole objects | It needs no state at all, since the auditor's own wiring gives the start. Tapes are results, so they are chunked, replicated, compared after faults and named in the manifest with no new code. |

A sender is held to its receivers' tapes, so it needs none of its own, and no sums. The value of a future that was passed on is on no reader's tape. Recording reads would cost every `get`, and repeat a large value for each
reader, so the audit runs the future's maker too. In the main job that is the catalogue.

At first a shard published its tapes when it was idle and was asked for its part of the outcome. But no new result is saved until a restored shard has repeated its saved ones, and that shard may not be asked again, or may
have long tasks to redo. The simulator showed the second. Now a shard publishes them as soon as it knows that the run has ended.

## What was seen
All of it ran on three cores of a busy machine with AVX-512.

| trial | outcome |
| --- | --- |
| `TwinTest` with `-Didem.trials=100`: one bit of a random product flipped, under the standard faults | All 100 runs stopped at the disagreement, and none saved a wrong result. 88 named a policy first, which is where nearly all the products are; one named no object. |
| The same, with random faults and no flip | All 100 finished right. |
| Eight miscompilations, on node processes with `--confirm`, in a build without the rewrites and flags that keep them out | Each was caught in its one run. Three showed only once kernels and the polls of short loops were taken out too. |
| The five of those that persist, in that build with spot checks, on three nodes of one core, in an object and in a task | 10 of 10 failed, 18 to 25 s after the command began. |
| The main job, with one node's scalar additions and products wrong once in a million | **No spot check caught it, in 7 runs** that were given up to 50 s. Two failed by a move's replay. In two runs the sampling was in kernels, which the fault did not reach, and a sample then holds few scalar operations. The other five had no kernels, but show little: at a load of 140 on 32 cores, one spent 30 s of its 50 before the run began. |
| Stretches of right runs, replayed in the simulator's tests, the corpus and the fuzzer | 143,398 same, 531 unknown, none different. |
| The same on node processes, with no budget: 13 examples and the fuzzer | 87,813 same, about 300 unknown, none different. Only 12 of those were of `rollup` and `oasis`. |
| `evening` with `--audit`, on one node of 12 GiB | 6.6 GiB of tapes. The results were saved after 240 s, and the tapes after 328. With tails as long as other open results get, 9 GiB ran out. |
| `verify --sample 1%` of that | 152 s of CPU. A part of 2% took 275, so the whole would take about 12,400, and the sample 1.2% of that. The whole was not run. |

The cost of spot checks was not timed against a run without them. Their own accounts gave 0.74 s for a process's start, and 10 to 50 ms for each check. Doing without C2 [doubles the CPU time](../docs/jit.md) even of scalar loops,
and a twin is such a run besides the first. So neither comes within a fifth of the cost, and spot checks are the default.
