# Borrowed tasks filled a heap, and failed their run

**Found by** a tester of the engine.

**How it showed.** With no fault, 400 tasks that each held 20 MiB failed their run on three nodes of 256 MiB and 16 cores. One such node finished it.

**Cause.** Only the tasks that a node shared among its own workers were noted in its `MemoryHistory`. So a heap that borrowed tasks had filled was put down to the node's shards, or failed the run at once if it had none.

**Fix.** A loan from another node goes through `TaskSharing` too. If the heap then fills, the host is replaced, whether or not it has shards, and the node borrows no more for that run. The lender computes what does not come back, as it always did.

We did not give such loans a reservation. Those count all that is allocated, garbage included, and a loan lasts sixty times as long as a shared slice, so sound loans would often be given up. That is reasoning.

**Test.** `TasksOnFullHeapsTest.aNodeThatBorrowedTasksHaveFilledBorrowsNoMoreAndTheRunFinishes`.

**Cost.** Each borrower's heap still fills once, and the run then does without its cores. An object that fits no heap gets one more try on a node that has borrowed.
