# One `--reuse` of a large graph filled the heap of one leader after another

**Found by** a tester of reuse.

**How it showed.** A run of 195,195 objects took half a minute on eight nodes of 256 MiB. The same with `--reuse` was not accepted in 140 s, in which there were 11 new leaders.

**Cause.** The leader compared the two wirings in its own heap, whatever their size, and the client repeated its request to each successor.

**Fix.** `PlanShrinker` first counts the bytes that the records inflate to, without keeping them. If a comparison would take over a quarter of the heap, the run runs whole, still reuses its tasks, and says why.
The leader makes one comparison at a time, and all submissions together fetch no more than one could read.

Comparing in the process that checks programs would have kept the skipping on small heaps. But that process would need the same hundreds of megabytes, on a machine that was not given them.

**Test.** `LargeReuseTest`.

**Cost.** A leader skips no object of a graph that it might just have managed. A sweep's comparisons follow each other.
