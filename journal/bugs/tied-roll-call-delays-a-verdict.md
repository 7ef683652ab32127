# A tied roll call delayed a verdict

**Found by** `HealthTest`, when [a change to probes](../judged-by-neighbours.md#two-limits-without-slack) dealt its schedule anew.

**How it showed.** A tenth of 100 nodes was cut off, and the verdict took 1.55 s, where other seeds took about 1.

**Cause.** Four of a roll call's eight nodes were victims. A tie counted as an overload, so the time that it took to accuse them became the usual delay.

**Fix.** A tie counts so only if over a quarter of the whole cluster owes an answer. Five victims among the eight still delay a verdict, which by arithmetic is one roll call in 2,300.

**Test.** `BaselineProbesTest.theTimeThatItTakesToAccuseNodesCountsOnlyIfTheyAreNoMinority`, which keeps the tie of an overloaded cluster.

**Cost.** None was seen.
