# Two runs could restart a node without end

**Found by** an independent review, by reading. Two tries on real nodes did not show it.

**Cause.** The note that a node leaves for its next life had room for one run. It named nobody if two were on the cores, or none, and two runs that took turns overwrote each other.

**Fix.** The note has a count for each attempt at a run. A restart counts against all that are on the cores or, if none is, all that have allocated an eighth of the heap there. Runs that are given up while
they have company go back to the queue, which in time tries them apart.

**Test.** `CrashLoopGuardTest.twoRunsCannotHideBehindEachOther`, and `RestartedNodesTest` for what follows from the counts.

**Cost.** A bystander may go back to its checkpoint or to the queue.
