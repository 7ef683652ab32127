# A chain of forwarded futures made a checkpoint take minutes

**Found by** an independent review.

**How it showed.** A loop in which each request returns the future of the next stood still for minutes at a checkpoint.

**Cause.** `Cell.end` shortened the forwarding only of the cell that it was asked about. A checkpoint asks about every cell, so each walked the rest of the chain.

**Fix.** It points every cell on the way at the end. Interim checkpoints and messages find their ends by the same method.

**Test.** `FutureTableTest.aChainOfForwardedFuturesIsWalkedOnce`.

**Cost.** None.
