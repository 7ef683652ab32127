# The checkpoint of one brief, large task failed its run

**Found by** the audit `tight_heaps`, with seed 6. In seeds 1 to 5, 48 runs had all finished, under 51 faults.

**How it showed.** Tasks of 97 MiB, each of which takes about a second, failed four runs for memory on heaps of 300 MB, though they fit one at a time. The same happened on two nodes with no fault and no other run.

**Cause.** A checkpoint always held the progress of its shard's oldest half-done task, so that one would end however often faults struck. Here the image doubled a task that took over a third of the heap, to save under a second of work.
Running the tasks in turn could not help, since the one that runs is the oldest.

**Fix.** The oldest is left out too if it has run for under 10 s and holds over a sixteenth of the heap. The same program then finished on those two nodes, and so did all eleven runs of the audit with seed 6.

**Test.** `ParkedTasksTest.soDoesTheOldestIfItIsVeryLarge`.

**Cost.** Such a task needs 10 s without a fault before any of its progress is kept. One that runs for longer is stored as an object's state is, and needs [the same room](../../docs/operations.md#sizing).
