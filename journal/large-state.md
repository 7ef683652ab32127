# Large state in ordinary collections

**Problem.** An independent review ran an aggregator whose `HashMap` grew to 5 million records. Checkpoints took 83% of its
time, it ended 16 to 20 s after its last result, and losing its node cost 7 to 10 s. Every image walked the whole graph and
numbered it anew, so that an insertion changed most of the bytes too. `turnover` is such a program, in five layouts.

**Options.** Only the last was built; the case against the others is reasoning.

- *A write barrier* says exactly what has changed. But `TreeMap` and `ArrayList` are the JDK's, which we don't rewrite, and
  every store of every program would pay.
- *Collections that log their changes* miss a value that is changed in place, and a program's own structures.
- *Forking the process* gives a copy that stands still, but a JVM's child has none of its other threads.
- *Twins,* as in distributed shared memory: keep each field's last value, and compare. That still reads every changeable field,
  but in an order that is known beforehand, so cache misses overlap and cores can share the work.

**Design.** Past 8,192 references, a state's objects get lasting numbers, in pages of one class (`snapshot/PagedGraph`). A
page compares its fields with their twins, a column at a time, and seals a block of the differences. It starts afresh once half
of its cells have been replaced. Records, strings and boxes are never compared. A restore makes all pages' objects, and
then fills them, on all cores.

An identity table would take a cache miss or two for each reference. So an object's number is put *in its identity hash*, which we
write into its header if the JVM has not (`snapshot/IdentityHashes`). Setting it also decides which thread admits the object.
The layout of headers is tried out at the start; if it is another, or an object has a hash already, a map takes over.

Comparing can't see what has become garbage. That takes a mark and sweep, when the graph has doubled or after 16 images.

## Measured
    bench/run turnover --nodes 5 --counters [--lose office --after progress-000034000000.txt]

That is 40 million sales, each of which replaces a record, on a 32-core VM with six cores to a node. Every byte was the
reference's. The share is `checkpoint_snapshot_ms` of the office's nodes over the run's time, and includes any collections that
fell within. The plain loop took 26 s, and the reference 48 to 69.

| sitting | share (target 20%) | end after the last result, s (2) | longest wait after the loss, s (4) |
| --- | --- | --- | --- |
| the first version that landed, alone, one run of each kind | 23% | 0.4, 1.4 | 4.0 |
| a later one, three clusters at a time on an overloaded host | 23%, 23%, 21% | 0.3 to 1.5 in six runs | 3.1, 2.9, 2.5 |
| the same, two at a time on a quiet host | 18%, 22%, **26%** | 0.4 to 1.9 in six runs | 3.6, 2.2, 3.6 |
| `88dfb7f7`, alone on the quiet VM | **22%, 23%, 27%** | 0.4 to 1.7 in six runs | 2.8, 2.6, **4.8** |

So **the share is missed, and so is the loss** in one run of the last three. The runs without a fault took 33 to 47 s, and
53 to 75 s on the overloaded host.

One run each of the other layouts, with the node lost at 85%:

| layout | share | end, s | loss, s |
| --- | --- | --- | --- |
| strings to objects that change in place, alone | 24% | 0.7 | 3.8 |
| the same in a `TreeMap`, 15 million sales, three at a time | 16% | 0.5 | **5.0** |
| an `ArrayList` of records, likewise | 20% | 0.7 | 1.7 |
| a map of lists of small arrays, likewise | 17% | 1.5 | **6.1** |

**Profile** of the first run: of 9.2 s in some two dozen checkpoints, comparing took 0.8 s, admitting new objects 2.4, marking 2.3, and
writing blocks 2.8. At least 2.3 s of those were the JVM's collector. An ordinary checkpoint of the full map stops the object for
0.1 to 0.2 s, and one with nothing to do for 30 ms; one that marks takes 1 s or more. The loss was about 1 s to notice and fetch, 1.9 s
to rebuild, and 1 s to replay. The heap holds 870 MB for a map that we reckon at 510.

## What we got wrong
- *That comparing would be the cost.* It is the least part. What costs is a cache miss for each new or changed reference, of which
  the first version took five in a row. Reading headers in batches (`snapshot/Prefetcher`) took a quarter off the samples, and
  admitting on all cores, with the twins made at once, took that step from about 270 ms to 130, on a loaded machine.
- *That marking in the order of the numbers would be much quicker* than depth first. Late in the run both took 1.3 to 1.4 s,
  in different sittings: the misses are in the referents' headers, not in the twins.
- *That more threads always help.* In a cold JVM, six fought over the counters of profiled code, and a restore took 10 to 12
  core-seconds. Compiling this package sooner made that 6 to 8, and the next checkpoint 0.1 s in place of 0.4.
- *That an object has one number.* A restore can make two externals one, and a test caught the sweep freeing the other's.

## What the misses would need
- **The share.** Writing blocks and marking need little but the twins, so they could run while the object does. That would leave two
  fifths of the pause. It needs an image that is finished later than it is taken, which a shard can't do yet. Twins that held
  numbers as well would spare marking its misses, for 4 bytes a reference.
- **The loss.** A successor that had rebuilt the state beforehand, and applied each checkpoint's blocks to it, would only have to
  replay. That replay is the larger part when a loss takes long. Two runs on a busy machine, of the nested layout and of the first, waited 8.4 and 6.5 s. In each,
  the state was back within 1.2 s of the verdict. But the last commit held a snapshot that was about 5 s old: checkpoints that take a second are
  spaced out, so that they don't take most of the time. The replay then stopped for checkpoints of its own, 0.5 to 0.9 s each, since they are put off
  for only 2.5 s. So this target and the share pull against each other, and both need the shorter pause. The `TreeMap`, lost just after a commit, took 1.8 s.

## Healthy nodes were evicted
Three of the first seven runs without a fault had a recovery. The collector's log showed why: the node's own full collections
(`node/Tidying`) take about 1 ms for each MiB of small objects, or 1.0 to 2.2 s late in the run, and a node that is silent for
just over a second is suspected. With `--node-jvm=-XX:ParallelGCThreads=1`, a collection of 4.5 s had the office evicted, though nothing had failed.

| option | verdict |
| --- | --- |
| Longer timeouts for all | Not built. Every real pause and cut would cost more, also on nodes that never collect in full. |
| A concurrent collector | Not tried here. Its barriers would tax every program, and [G1 did badly](large-values.md#the-collector) with large arrays. |
| *Stop tidying once it has taken 0.4 s* | Kept, since it spares the run those pauses. But it is not enough: one run went from four false verdicts to one, which followed a restore. And the JVM will collect in full when it must. |
| *Give notice* | Chosen. A node that is within two young collections of a long full one tells its judges how long that may take (`node/PauseForecast`). |

With notices alone and one thread to collect, two runs stood still for up to 3.5 and 2.6 s, and had no recovery. With both remedies, nobody was evicted in
the six runs on the quiet VM. **The price** is that a real
pause or cut of such a node is found later, by up to 8 s. A collection that takes longer than about that still gets its node evicted.

Two runs that lost one node had rolled back 180 and 216 shards, where 36 is a node's share. We suspected a lost checkpoint. But 171 of the 180 shards
are empty, and the placer may gather them all on the office's node: a later run ended with 180 there, and none elsewhere. So we take 180 for the loss of that node, and 216 for that and
one false verdict. The logs of those two runs were not kept.

## The main job
Its objects are small, and are written whole as before. With 200 policies on a one-core node, a checkpoint took about 65 ms of CPU
on a loaded VM: 22 for tasks, 19 for objects, 8 for queues, 9 for futures and pins, and 5 to fill the blob. Sealing each task's words
once (`tasks/SavedTasks`), where they had been gathered, sorted and hashed every time, took the 22 to between 5 and 15. Reusing the
identity table and fewer look-ups of classes gained nothing that we could measure, and were dropped. The zeros at the end of
an array's chunk are now left off, which by arithmetic halves what a growing array stores again. The catalogue's 37 MB are still hashed
every time.
