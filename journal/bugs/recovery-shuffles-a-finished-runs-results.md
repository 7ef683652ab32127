# A recovery that made a new group changed the order of a run's results

**Found by** a tester of the operator's tools, and once by the check of the clients' record.

**How it showed.** Of 60,000 results, 59,999 had another place in the listing after a recovery from one small node. A run of 117 results was once reordered too.

**Cause.** The order was that in which the recovery came upon the names. A large index is read in parts, which are cut by the names' hashes. And a holder notes that its own results are saved before the leader sends it the others.

**Fix.** An inventory has each result's place (`ResultPlaces`), from the replicas' ledgers and from the index's records that came in the ledger's order, which say where they begin. The recovery sorts by that. Cutting the parts by place would not have mended the second cause.

**Test.** `FoundResultsTest.resultsKeepTheirOrderThoughTheDiskNotedTheLastFirstAndIsReadInParts`.

**Cost.** An inventory has each name twice.
