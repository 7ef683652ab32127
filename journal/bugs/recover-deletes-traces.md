# A recovery of a sound cluster deleted the traces of stopped runs

**Found by.** An independent review.

**How it showed.** After `idem cluster recover` had kept the control group, `idem trace 1` said that the latest run had no trace.

**Cause.** `RunRecord.completedBy` built a stopped run anew from its listing, which has no trace.

**Fix.** The run takes only its results and its end from the merged listing. It keeps its trace, its plan and its counts of
recoveries and rollbacks.

**Test.** `TrueRecoveryTest.aSoundClusterKeepsItsTraces`, which fails without the fix.

**Cost.** None.
