# Running a program again no longer brought back an earlier run's packed results

**Found by** an independent review of the documents and the journal.

**How it showed.** A result whose pack was lost stayed unreachable, though a later run had saved the same bytes, and `status` advised just that.

**Cause.** A result of its own is a blob that is named by its hash, so any run's copy serves. A pack's hash depends on which results happened to be saved together.

**Fix.** When the census finds unreachable results, the leader looks for their hashes among the stopped runs' other results, and commits an `Entry.Mend` (`ResultMender`). It searches again only when the unreachable blobs or the stopped runs have changed.

**Test.** `FoundResultsTest.runningAProgramAgainBringsBackALostPacksResult`.

**Cost.** The leader takes the census every 3 s if the ledger has changed, off its control thread, where it did so only for `status`. The mended run keeps the other's packs, even once that is deleted.
