# An uncommitted submission escapes its run's tombstone

**Half of this is fixed.**

**Found by** an independent review, by reading.

**Cause.** A tombstone names a run by its serial, which has the draw of the leader that accepted it. If a leader falls with a submission uncommitted in its log, the client's retry gets another serial under the same identity.
A recovery that reads that log meets both.

**Fixed.** The recovery could give the run the first serial. A later deletion then missed every disk's record of the run, which had the second, so the next recovery would have brought back all its results.
`RunListing.merge` now prefers a part that has a number, which only a committed submission gets. The test is `DiskInventoryTest.aRunKeepsItsSerialThoughAnOldLogHasAnEarlierTryAtSubmittingIt`.

**Open.** If the run was deleted before the recovery, nothing ties the first try to the tombstone, and it is restored as a run without results. Tombstones that kept identities would cure that, but would grow with every run.
The test is `norDoesSuchATryBringItBackOnceItIsDeleted`.
