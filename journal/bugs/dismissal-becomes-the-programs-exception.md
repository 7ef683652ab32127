# A dismissal or a lack of memory became the program's own exception

**Found by** an independent review.

**How it showed.** A move, a cancel or a lack of memory during `Idem.serve` gave the program a `NullPointerException`. A caller that caught it
saved wrong bytes, with exit code 0, sometimes in a later run on the same node.

**Cause.** `Strand.interpose` did not put the outer frames back when an error passed through. `Strand.resume` then handed the error
to the next frame, which failed to load itself, and that failure replaced the error or stayed on the worker's strand.

**Fix.** `resume`, `Server` and `TaskRunner` all ask `Strand.requireProgramsOwn` before they treat anything as the program's,
so a machine's failure stops them at once. `interpose` restores the frames, and turns an exception of the engine's into an error.
Neighbours, all found by reading and fixed:

- A dismissed shard no longer starts or sends in a fused slice, goes on with tasks, or changes what the node's relay wants.
- An error in the middle of a shortcut also ends the shard whose inbox was being written.
- If reporting a breakdown itself runs out of memory, the next tick reports it. So it does for a lack of memory while a shard
  is sent an event, or while a host adopts a view, which used to leave shards that never ran again.
- An outbox of more than 2^31 words throws `OutOfMemoryError`, and not an `ArithmeticException` that a program could catch.
- `new RequestFailedException(null, ...)` throws in the program, and no longer breaks the shard.

**Test.** `MishapsTest`. The simulator can now stall a worker in the middle of a slice while its shards are taken away, and end
the heap or the stack there (`Mishaps`). The case with errors fails without the fix. The one with stalls did not, on its 30 seeds. `SameReportTest` has the null type. The other neighbours have no test of their own.

**Cost.** None in format or protocol. Speed was not measured; the new checks are on the paths of exceptions, or once a slice.
