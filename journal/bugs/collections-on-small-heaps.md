# A pipeline's workers take more than its memory

**This bug is open.**

**Found by** [a review of the collections](../review-of-collections-and-wasted-work.md).

**How it shows.** A join of 6 million rows and a sort of its outcome, with four workers and `withMemory` at 32 MiB, failed for memory on two nodes of 192 MiB, in two trials of two. It finished on 256 MiB.
One key's rows on the right side of a join, or in a group, are held whole on any heap.

**Cause.** Dumps of the heap showed no leak. One node held 22 MB of one shuffle's buckets, 25 MB of the other's, and 22 MB of output that was waiting to make a batch, beside its logs and a checkpoint.
`withMemory` counts only the buckets, and for each shuffle. A worker also holds tasks that are started ahead, up to 8 MiB, and a batch, up to 16 MiB, each in several copies while it is sent.

**An attempt was not kept.** With both of those limits at 1 MiB the run finished on 192 MiB, in one trial, after its heap had filled once. So we meant to derive them from `withMemory`.
But a sort takes its samples batch by batch. Other batches give other buckets, and so other brackets for a later sum of doubles. The setting would then change a result, which it must never do.
Samples that don't depend on the batches would allow it, and would change the last digits of sound programs once.

A group is given to the program as one list, so it must fit whatever Idem does. A join's right side could come in segments too, but the order of its output would then need a pass for each segment of the left.

**Test.** `OpenMemoryBugsTest.aJoinKeepsToItsMemoryWhicheverSideHasAHotKey`, which is expected to fail.
