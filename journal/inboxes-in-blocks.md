# Inboxes stay objects, and their words move to blocks

**Problem.** [The design](queues-in-blocks.md) made each receiving end a row of a `long[]`, numbered by the plan. Its aim was that no request should store a reference into an old object.

**Decision.** An `Inbox` stays an object, but one of primitives over a chain of blocks. That meets the aim, left serving's code almost as it was, and needs nothing in the plan. The table was not built.
What it could still save is the look-up of each segment's channel: 2.2 ns a request of `flood`, and 4.7 with 250,000 policies (profiled).

- **A round of a merge** follows each sender's runs across blocks and marks, for up to 32 entries. Before, short runs were joined by copying, and a mark ended a sender's share.
- **A checkpoint** keeps the sealed counters of each 256 inboxes, and names them until one changes. They describe the present state, so an abandoned checkpoint can't make them stale.

## What failed
We first unpacked every segment as it arrived. Three tests of memory failed, each for a real cause.

| cause | bytes on the fullest node | mend |
| --- | --- | --- |
| A deep queue from the same node was in its sender's log, and again in blocks. | 4.25 million, then 4.07 | Past 8 Ki words, a queue reads such segments in the log. |
| A deep queue from another node had been small while it was packed. | 12.6 million, then 11.6 | Past that depth, a segment stays packed if that halves it. |
| A block kept the futures that had been read from it, with their values. | 23 million, then 2.9 | It lets go of each as it passes it. |

## What it gained
These are single runs under a profiler, on two nodes of two cores, on a machine that was busy. Both gave the right bytes. **The step's gain was not measured alone:** the second row also has stubs as cursors.

| `flood` cut to 120 periods, ns a request over the last 80 | all | workers | collector |
| --- | --- | --- | --- |
| before | 190 | 120 | 14 |
| after | 185 | 106 | 15 |

That is within the noise, and far from the 45 ns that the plan guessed for the two steps. Taking in costs 7 ns and the merge 10, against budgets of 4 and 2.

With a quarter of `million-short`'s policies for 16 periods, in two heaps of 6 GiB, a request took 552 ns. The collector had 180, taking checkpoints 42 (the queues 12), the merge 17 and taking in 12.
So queues in blocks did not cure the collector, and we did not find what feeds it. Tasks had not yet been made cheaper.

## The start, profiled but unchanged
The client checks and packs `million-short` within 4 GiB, in 16 core-seconds. About 6 of them are on one thread: 4.7 for the check and wiring, of which copying states takes 1.7, and 1.5 around the packing.
The collector takes 3.4, the JIT 2.8, and the images, which are made on all cores, 2.4.
