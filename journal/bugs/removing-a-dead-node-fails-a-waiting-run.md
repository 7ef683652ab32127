# Removing a dead node failed a waiting run that fitted the rest

**Found by** a tester of the engine.

**How it showed.** Three objects of 175 MiB ran on three nodes of 600 MiB, and one node was killed. The removal that `status` advised failed the run, though the same jar finished on the two.

**Cause.** The host had given the shards up at the lower limit for shelter, and its report did not say so. The coordinator took it for a full heap.

**Fix.** The report names that limit. Once no node is expected back, the run is dealt out under the ordinary one. It is part of [one decision](../one-decision-that-a-run-does-not-fit.md).

**Test.** `TightHeapsTest.oneThatOnlyFindsNoShelterGoesOnOnceTheDeadNodeIsRemoved`.

**Cost.** None that was measured.
