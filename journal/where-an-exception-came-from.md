# Saying where an exception came from

**Problem.** A throw in year 731 of a model gave one line of source: that of the `get()` that read the failed future. Inside a library it did not even give the
caller. The options below were weighed by reasoning, and only the chosen ones were built.

## A whole stack from suspended frames
A node resumes one frame at a time, so the JVM's stack ends at the resumed method, and its callers are data in a `Continuation`.

- *Complete the stack wherever an exception is made or caught.* It is exact, but every caught exception in a resumed method would have its stack
  built, which the JVM otherwise puts off. Programs that parse by catching would pay for it.
- *Chosen: complete it when the exception leaves the resumed method.* That happens at most once for each suspension. Its causes are completed too, if the
  method that made them is still running. If that method has returned, the report says that callers are unknown. An exception that is kept from an
  earlier call of the same method gets the present call's callers.

A continuation had no frame boundaries. The word that held a frame's line and site now holds its sizes too (`FrameHeader`). It is a constant, so saving a frame costs no more.

## Across futures
- *Send the stack in the reply.* Replies are hashed and compared after a replay. A stack depends on where frames were suspended, in the rare cases above,
  and a difference would fail the run.
- *Ask the throwing shard at the end.* It would have to keep every stack, since nobody knows at the throw whether a reader will halt.
- *Chosen: send only what is the same in every run,* the object, request, method and sender of each hop (`Route`), after the words that go into the history.
  So receipts are as they were. Each shard keeps the earliest trace with each distinct stack, 32 at most (`Traces`), and the report joins the two.
  Keeping the least few is associative, so the shards' tables merge to the reference's.

The weak case is a method that throws on purpose many times, with the same stack as the throw that matters. Then the frames shown are an earlier request's, and the report says so.

## What was easy to get wrong
- `getMessage` and `getCause` may be the program's, and may change its state. Causes are read from `Throwable`'s fields.
- A request that was suspended in `Idem.serve` is no longer the object's latest, so `Suspended` keeps its number.
- The simulator does not compare traces, because of the rare cases. `SameTraceTest` does, with a snapshot at every poll and under six schedules of faults.

## Cost
A program in which 500,000 requests all throw took 9.2 and 7.9 s with `idem run --nodes 2` before, and 10.3 and 11.1 s after, alternately on eight cores of a busy
machine. That is about 4 µs a throw. The receipt is the same. A request that does not throw does nothing more.
