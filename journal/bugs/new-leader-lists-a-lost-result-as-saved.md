# A new leader listed a result with no copy as sound

**Found by** an independent review, by reading.

**How it showed.** For about four seconds after an election, `results` did not mark a result as unreachable though no disk had it. The same held after a node had come back with an older disk.

**Cause.** A holder on record counted as sound until a survey had found otherwise, and a leader's first surveys begin before it knows what to look for.

**Fix.** Repair now says which nodes it has compared with the ledger. If none of those vouches for a result, the leader asks its other holders whether they have the file, and answers only then (`CopyCensus.unreachableResults`).
The counts in `status` and the metrics still follow the surveys, since they cover every blob of every run, and must not wait for a disk.

**Test.** `TrueListingsTest.aNewLeaderKnowsAtOnceThatAResultHasNoCopy`, which fails without the fix.

**Cost.** In those seconds, `results` takes one more round trip for each thousand chunks.
