# Repair took a time that grew with the square of the number of results

Nothing was lost by it, but results stayed short of their third copy for longer than the 90 s that are promised.

**Found by** an independent review, by reading.

**How it shows.** On a busy machine, a ledger took 2.6 s to record 10,000 new copies, 6.2 s for 20,000 and 24 s for 40,000. At that rate 90 s are not enough for about 80,000, even before any byte is copied. No cluster was tried at that size.

**Cause.** A ledger never changes, so each `Entry.Move` copies the whole map of the blobs that repair has moved.

**Fix.** The map is a persistent one from PCollections, which versions of the ledger share. A running run's list of results had the same fault, and is now a `ResultList`, with an index by name. In a warm JVM, 40,000 single saves take 0.09 CPU-seconds, where a review measured 3.4, and 400,000 take 0.9. Recording 40,000 copies takes 0.02, and 400,000 take 0.6.

**Test.** `LedgerTest.aCopyCostsLittleToRecordHoweverManyCameBefore` and `RunStateTest.savingAResultCostsLittleHoweverManyCameBefore`.

**What is left.** Each copy is still an entry in the log. Repair, a status and each disk's request for its index still take a pass over all results, by the clock and not for each save. See [what the store still needs](../store-for-terabytes.md).
