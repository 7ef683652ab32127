# With 3 s of delay each way, a node could never join

**Found by** the simulator, after [the fix for a steady delay](steady-delay-stops-the-cluster.md).

**How it showed.** Of five nodes, four formed a cluster. The fifth asked to join every 30 s for 1,000 s, and each time its connection was closed under it.

**Cause.** Either end closed a connection to a node that is not its neighbour once nothing had come for 5 to 10 s. The leader did so between its answer
to "who leads?" and the request to join, which came a round trip later. That request never had an answer, so no timeout could learn from it.

**Fix.** `Idleness`, which the real and the simulated connections now share, leaves the closing to the end that dialled. The other end waits a minute.
A connection also stays while the late answer to a call that has timed out may still come.

Left: these delays are above TCP. Below it, [a round trip must stay under 5 s](../../docs/operations.md), after which the kernel is told to give a connection up. That is what makes
the end of a partition quick.

**Test.** `SteadyDelayTest.aClusterFormsWithThreeSecondsEachWay`, which was an expected failure, and `aRunEndsUnderALongDelay`, with up to 4 s each way.

**Cost.** Some idle connections stay open for up to two minutes longer. No format or protocol changes.
