# After a loss, a confirmed run's recovered objects saved nothing while its twin was behind

**Found by** a tester of [the taints](../tainted-results.md), with which it came. It was never released, and no result was wrong.

**How it showed.** One node of a confirmed run was killed. Nine of its 30 objects saved no further result for 176 s, while the others went on.

**Cause.** The gate opens when the shards' counts of saved results add up to the ledger's. A confirmed run saves only as much of a report as its twin has claimed, but the gate counted a report only once all of it was saved.
So while shards that the replay had not influenced went on saving, the sum was nearly always short.

**Fix.** The gate counts as many of a report's first results as are saved.

**Test.** `SavingTest.aReplaysResultsAreSavedThoughAnotherShardsReportIsSavedOnlyInPart` fails without the fix. On the tester's real nodes, results were then withheld for 4.7 s.

**Cost.** None.
