# A SIGTERM or a drain failed a run that a kill only delayed

**Found by** a tester of the engine.

**How it showed.** Three nodes of 600 MiB ran three objects of 250 MiB. One node got SIGTERM and was back 10 s later, and the run had failed for good.

**Cause.** The coordinator asked whether a deal among all nodes would part the shards, and that deal left out the draining ones. A node that has left on SIGTERM stays marked so.

**Fix.** A draining node counts as away, so the run waits for it. A deal that follows another node's absence no longer counts against the run. It is part of [one decision](../one-decision-that-a-run-does-not-fit.md).

**Test.** `TightHeapsTest.aRunThatNeedsEveryNodeOutlastsTheAbsenceOfEachInTurn`, and the storm in that class.

**Cost.** A run that needs a drained node waits until the drain is undone or the node removed.
