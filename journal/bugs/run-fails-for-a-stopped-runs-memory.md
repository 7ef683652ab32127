# A run failed for the memory that a stopped run's thread still held

**Found by** a tester of the engine.

**How it showed.** A run of 600 MiB was taken off a node of 1 GiB inside a call of the JDK's. The next run, of 230 MiB, failed as if it had been alone, and then so did the first.

**Cause.** Only the ledger was asked whether the run had company. The node knew of the thread, and did not say.

**Fix.** A host reports any such thread, also a dismissed shard's of its own run. Its successor starts the shards again once the thread has left, or the node has restarted. It is part of [one decision](../one-decision-that-a-run-does-not-fit.md).

**Test.** `OtherRunsMemoryTest.aRunDoesNotFailForTheMemoryOfAThreadThatACancelledRunHasLeft`.

**Cost.** A run that fits nowhere is tried once more if it began beside such a thread.
