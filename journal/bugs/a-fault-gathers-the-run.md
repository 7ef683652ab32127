# The stall of a fault made a busy run gather on one node

**Found by.** The project's own simulated test.

**How it showed.** With a quarter of the links of 50 simulated nodes broken, twenty results took over 30 s in 2 of 12 seeds. One
of those was the seed of `HealthTest`, once other fixes had changed its schedule.

**Cause.** While paths were being found, the nodes were idle. The placer took that for the usual price of crossing between nodes,
and moved nearly all the shards to one node, where they stayed for about 20 s.

**Fix.** For 10 s after a node is suspected or returns, the estimate of that price may fall, but not rise
(`Rebalancer.hearOfFault`). The same results then took 3 to 15 s in 18 seeds.

**Test.** `HealthTest.aRunGoesOnWithAllItsNodesWhenAQuarterOfTheLinksBreakForGood`, unchanged.

**Cost.** A run that would gain from gathering begins to do so up to 10 s later after a fault, and not at all while nodes keep
coming and going.
