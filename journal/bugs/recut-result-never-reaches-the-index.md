# A result that is computed again in other chunks never reaches an index

**Found by** a tester of [the fix that repeats finished runs](finished-run-is-not-computed-again.md), at `db884523`.

**How it showed.** A lost result was computed again on a node with another heap, which cut it otherwise. `results --data` on a folder with no replica listed it as missing, though all its bytes were there.
When the new chunks were lost too, `cluster recover` reported no loss and computed nothing.

**Cause.** An index's position, and its record of what is confirmed, covered only names and whole hashes, so it seemed up to date. A recovery names one cut of a lost result, and both the ledger and the report matched losses by chunk.

**Fix.** Positions and confirmations cover the cut (`SavedResult.cutDigest`), and the leader confirms a run afresh when it has computed results again.
Losses are also matched by name and whole hash (`RunListing.markLossesIn`).

A result of one chunk has the digest that it had. A position that 0.2.0 stored for a whole run still counts, unless the ledger has that run as computed again, so an upgrade sends no finished run twice.
By reasoning, that leaves an index with an old cut in two cases. In one, 0.2.0 cut the result anew, and a later recovery cleared the ledger's mark. In the other, a disk whose position covers no cut is down from before the repeat until after a later recovery.

**Test.** `ResultIndexTest.aResultThatIsCutAnewIsSentAgain` and `aResultThatIsCutAnewIsConfirmedOnceMore`, `RecomputationTest.aLossIsSeenThoughTheRecoveryNamesOtherChunks` and
`DiskInventoryTest.aLostResultIsReportedWhicheverOfItsCutsTheLedgerHas` fail without the fix. `ResultIndexTest.anIndexOfFormat7IsNotSentItsRunsAgain` passes before and after.

**Cost.** Every index is sent a run's whole list again when one of its results is cut anew. No stored shape changes.
