# A test of lending rewarded a slow run without faults

**Found by** `TasksTest`, when neighbours began to lend to each other, and judged by an independent review.

**How it showed.** The test allowed a stall of 750 ms to cost 183 ms. With every node borrowing, the last result came 425 ms later, and the median one 291 ms. But both runs had become faster: the calm one ends after 1,967 ms, and the stalled one after 2,392.

**Cause.** The limit had become one that no system could meet. Fourteen tasks of 65 ms can't begin until the stall ends, at 1,889 ms. The three nodes' four cores need four rounds for them, which end after 2,150 ms even if nothing else takes any time. That was the limit.

**Fix.** The old limits apply where the stalled node borrows nothing, and the tasks ahead can fill the stall. With the old workload and every node borrowing, `onlyTheTasksThatCouldNotBeginAreLeftAfterTheStallOfABorrower` allows those tasks' time on three nodes, and a quarter of the stall.
`lendingMakesUpForTheStallOfABorrower` alone would have let the last result lose the whole stall.

**Tried.** With twice the work and every node borrowing, a limit of the borrower's third of the stall plus a quarter failed: the median result lost 563 ms, and the last 443, against 437. That limit takes no account of the tasks that can't begin.
