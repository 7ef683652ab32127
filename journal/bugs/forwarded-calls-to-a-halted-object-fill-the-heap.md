# Calls that a front handed on to a halted object filled the heap

**Found by** a tester of [the fix for direct calls](calls-to-a-halted-object-fill-the-heap.md).

**How it showed.** With one `return log.note(x)` between the caller and the halted object, 1.5 million calls ran a node of 256 MiB out of memory. The reference reports the halt, in 64 MiB.

**Cause.** The front's reply names a future that is never filled, and the caller's shard kept it and subscribed to it, though no object held it.

**Fix.** A future that its home knows to be in vain says so wherever it goes (`CellWriter`), and no shard adds it to its table. That is the same in every replay, so it may be believed from any source.
Nothing is taken out of a table on that news. So the calls that were made before the halt was heard of are still kept, which credit bounds, and so are those that objects held at a restore.

**Test.** `HaltedReceiverTest.norAreThoseThatAFrontHandsBack`, which failed before, and a campaign beside it in which such futures pass two fronts and are kept by a third object.

**Cost.** One more kind of future in batches and checkpoints. It is laid out as an unfilled one is, and an earlier build reads it as a future with no value, so the folder's format stays.
