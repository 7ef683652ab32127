# Calls that a front hands on to a halted object fill the heap

**This bug is open.** It gives no wrong result.

**Found by** a tester of [the fix for direct calls](bug-calls-to-a-halted-object-fill-the-heap.md).

**How it shows.** With one `return log.note(x)` between the caller and the halted object, 1.5 million calls ran a node of 256 MiB out of memory. The reference reports the halt, in 64 MiB.

**Cause.** The front's reply names a future that is never filled, and the caller's shard keeps it and subscribes to it, though no object holds it.

**A way to fix it.** Send such a future as one that will never be filled, and keep it out of the table. That has not been tried.

**Test.** `HaltedReceiverTest.norAreThoseThatAFrontHandsBack`, which is expected to fail.
