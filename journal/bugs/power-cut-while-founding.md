# A power cut just after the first election left no leader for good

**Found by** an independent review.

**How it showed.** Every node was up with its disk intact, and the logs asked for lost data folders.

**Cause.** A founder with an empty log counted as lost, since it might have been formatted again.

**Fix.** A founder whose term is above 0 is a witness. One that was formatted again can reach such a term only behind a floor, and is then an old disk like any other.

**Test.** `QuorumTest.aPowerCutJustAfterTheFirstElectionCostsOnlyTime`, and `GroupSchedulesTest`, whose faults begin at time 0.

**Cost.** None.
