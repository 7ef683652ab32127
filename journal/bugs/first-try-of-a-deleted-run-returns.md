# An uncommitted submission escapes its run's tombstone

**Found by** an independent review, by reading.

**Cause.** A tombstone names a run by its serial, which has the draw of the leader that accepted it. If a leader falls with a submission uncommitted in its log, the client's retry gets another serial under the same identity.
A recovery that reads that log meets both.

**The first fix.** The recovery could give the run the first serial. A later deletion then missed every disk's record of the run, which had the second, so the next recovery would have brought back all its results.
`RunListing.merge` now prefers a part that has a number, which only a committed submission gets. The test is `DiskInventoryTest.aRunKeepsItsSerialThoughAnOldLogHasAnEarlierTryAtSubmittingIt`.

**The second fix.** If the run was deleted before the recovery, nothing tied the first try to the tombstone, and it was restored as a run without results, or run again. Tombstones that kept every identity would grow with every run.
So each try now carries a `SubmitStamp`, with the draw of the leader that the client knew before its first. Another leader marks the run as one that may have a second serial, and only such a run's tombstone keeps its identity.
A run that a recovery finds in a log, and that has not begun, is marked too. One that version 0.2.0 accepted has no stamp, and is not covered.

The test is `norDoesSuchATryBringItBackOnceItIsDeleted`, whose submissions now have a stamp, as a client's do. It fails if the mark is ignored.

**Cost.** A submission asks for one more status. A run that was being submitted during an election leaves 36 bytes for good.
