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
