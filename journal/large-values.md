# Large values

**Problem.** Programs that passed arrays of 0.5 to 5 MB took one to four times as long on four nodes as in one plain thread. Every `get()` decoded
a copy, the disks took hundreds of times the lasting state, the nodes paused for their collectors, and the reference boxed every element.
We wrote two such programs. In `scenarios`, 1,000 objects with 40 MB in all each read one of 16 new futures of 2 MB every day. In
`transpose`, 32 objects exchange all of their 1 GiB in blocks of 1 MB in every round.

## Results

[The latest figures](earlier-figures.md#other-shapes-of-program) are three runs each of 100 days and 12 rounds, on the quiet VM. At worst, `scenarios` takes 0.66 of the
plain loop's time, and `transpose` 1.4 times it, with heaps of 4 GiB. The reference takes 2.1 and 5.9 times the plain loop's CPU, where the aim was 3.

**In 2,300 MiB, `transpose` did not finish,** until [a later fix](bugs/queued-arrays-fill-the-heap.md). The single run below was too kind. None of three runs of 12 rounds finished on the quiet VM. On the shared one, the run failed with "ran a node out of
memory" after two results, at 12 rounds and at 5, and a build from just after the run below also stopped early at 12. After a full collection, each node had 1.6 to 1.7 GB alive
while a checkpoint was under way, and `node/MemoryGuard` fails a run at three quarters of the heap. By reasoning, that is the state, two rounds of logs, a round in the inboxes, and the images of
those. Only logs count towards the backlog. It would need queues and images to count too, and a node whose shards take their snapshots a few at a time when memory is short.

The first comparison had four nodes on one 32-core VM, with heaps of 2,100 and 2,300 MiB. Each figure is one run, in seconds from the client's launch.

| | `scenarios`, 40 days | `transpose`, 5 rounds |
| --- | --- | --- |
| the plain loop | 9.8 | 7.9 |
| before | 35.8 | 19.2 |
| after | 8.4 | 15.4 |
| stored before and after, one copy | 4.5 and 0.8 GB | 7.3 and 6.6 GB |
| CPU of the plain loop, and of the reference | 9.9 and 30.4 | 10.4 and 70.0 |

**The aim was a third of the plain loop's time, and both miss it.**

- **`scenarios`** takes 0.14 s a day once it has started, where the plain loop takes 0.25. Its arithmetic is under a tenth of that on 32 cores. By reasoning, the rest is the caller's: every reply goes to the
  caller's shard, which hashes it and sends it on to three nodes, so one thread handles 128 MB a day. It would need values that go from the callee straight to their readers,
  with the caller getting only a name and a hash. The callee's shard would then be the home.
- **`transpose`** is bound by its logs. Each node logs 256 MB a round, and asks for a commit at an eighth of its heap, so all the state is hashed, sent and synced three times over in every round.
  Computing a round again would be cheaper. It would need senders that drop their logs without a commit, and a loss would then roll every shard back. That breaks the promise that only
  the lost node's shards roll back, so it was not built.
- **The reference** has a fixed cost of about 14 core-seconds on 32 threads. Its profile puts that down to code that is not yet optimized, polls included, and the kernel's time to a heap that grows to 10 GB. On a
  busy machine, each further round of `transpose` cost it 4 core-seconds, about twice the plain loop's.

## Sharing

| option | verdict |
| --- | --- |
| Immutable array types in the API | Not built. Programs that use `double[]` would gain nothing. |
| Copy on the first write | Not built. It needs a barrier at every store to an array, and the aliases that the program has made by then can't be redirected. |
| Decode into recycled arrays | Not built. It needs the same proof that the last reader has let go, and still copies 2 GB a day. |
| *Chosen: prove, for each call of `get()`, that its result is only read* | Nothing changes for the programmer, and a use that the proof doesn't know costs only the copy that it cost before. |

The proof must also exclude identity, since `f.get() == f.get()` is false. A record's `equals` compares arrays by identity, so a record that
is given a shared part is followed like the part. Calls return to the site that made them, up to four deep. Otherwise one accessor would join
every reader to the code that fills the array in the first place.

Filling a set or a map runs the reader's `hashCode`, which may count or write. So tables and their keys are never shared. Decoded parts are held
weakly, because the words stay until a commit, which is far longer than they are read.

Both executors trust the same proof, so comparing them can't show a flaw in it. A perturbed reference therefore never shares, and
`SharedValues` in the corpus tries some thirty ways to change or compare a value.

## Not storing

A value was stored in three places.

1. **With every object that held it,** in a field or a suspended frame. An image now names the future instead, and pins it. It does so only
   once for each value: an object that keeps a small part for long would otherwise keep the whole in memory, twice. That limit is only reasoning.
2. **At its home, in case somebody asked.** Only the pins say whether anybody will, and they come after the home's image is taken. Guessing would
   have needed a way to abandon an epoch after a wrong guess. So the home reports that it waits, the coordinator says when all shards have sealed,
   and only what is pinned is stored. It costs a round trip, in the epochs that have such values.
3. **In batches that crossed the line,** which is unchanged.

**A wrong guess** was that the second would be enough by itself. At first it saved not a byte in the simulator: the caller pinned every future that its
unacknowledged batches mentioned, and small batches are acknowledged late. It now pins its own futures at the seal, when it knows which batches were in flight. A shard that passes on
another's futures still pins all that it has no ack for.

## The collector

**On several cores, the settings were not the cause.** The garbage was. One run of each, with the summed pauses of the worst node:

| young generation | `scenarios`, 40 days | its pauses | `transpose`, 5 rounds | its pauses |
| --- | --- | --- | --- | --- |
| a fifth of the heap, before sharing | 35.8 s | 4.6 s | 19.2 s | 7.2 s |
| the same, after: *kept* | 8.4 | 0.8 | 15.4 | 2.4 |
| 1,000 MiB, touched beforehand | 9.1 | 0.4 | 22.9 | 7.4 |
| G1's own choice, with regions of 1 MiB | 11.4 | 1.2 | did not finish | 5.9 |

These times are from the client's launch. A larger young generation leaves too little for logs and checkpoints, which live for seconds, and full collections follow one another.
Under G1 we presume that a block of just over 1 MiB took two regions.

**On one core they were.** Three nodes, each pinned to a core of a busy machine, ran `night` with every 200th policy. Each kept 290 to 440 MB alive. Of that, 190 to 270 MB was in arrays of
doubles that we take to be the books' totals, of which a node among 600 has far fewer. Waiting samples and logs took 70 to 115 MB.

| heap at the start | full collections on each node | young ones over 20 ms | the longest pause |
| --- | --- | --- | --- |
| 320 MiB | 4, 2, 2 | 20, 9, 12 | 640 ms |
| 1,536 MiB, touched, and no tidying within that | none | 6, 1, 10 | 47 ms |

Nearly all of each long pause was the kernel's, as the heap grew into fresh memory, and the full collections were our own tidying. The median pause stayed at 5 to 7 ms.
The machine's load differed too much to compare the runs' times. We chose 1,792 MiB for a margin. It costs a node several seconds at its start, so only a node that has its machine to itself does so.
