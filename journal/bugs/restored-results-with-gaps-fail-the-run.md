# Results that a recovery found with gaps failed a sound run

**Found by** a tester, by reading.

**How it showed.** A recovery gave a restored run its results 16 to 20, and none between those and its own. The run failed at its next result, as "not deterministic". A disk that does not vote can list results like that, for a second.

**Cause.** `SavedNames` takes a new result for a renamed one if its object has more saved results than it has published before. That holds only if results are saved in order.

**Fix.** The run's state names the results that a recovery has added (`RunState.outOfOrder`), and that count leaves them out. Each must still be published with the same hash.

**Test.** `DurabilityTest.aRestoredRunFillsTheGapsBetweenTheResultsThatARecoveryFound`, which fails without the fix.

**Cost.** One more stored field. A replay that gives one of those results another name is noticed only at the run's end.
