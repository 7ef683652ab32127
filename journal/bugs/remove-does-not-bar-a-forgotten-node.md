# `cluster remove` said that a forgotten node was removed, and it joined again

**Found by** a tester of the store.

**How it showed.** A worker was stopped with SIGTERM, and then removed. The command printed "is removed" and exited with 0. Started again on its old disk, the worker joined and took work.

**Cause.** `NodeHandler` looked an address up only among the nodes that were not retired. It took a forgotten node for one that had been removed already, and committed nothing.
`drain` of such a node was refused, with "no node is at".

**Fix.** `remove`, `drain` and `drain --undo` now mean the node at the address, or else the latest there to have been forgotten (`Roster.atOrForgotten`). A worker whose record has been erased is refused by name, as before.

**Test.** `WorkerNodeTest.whatIsDoneToAForgottenWorkerHoldsWhenItReturns`. Both cases fail without the fix.

**Cost.** None.
