# Deleting any run filled every node's heap

**Found by** a tester of the operator's tools.

**How it showed.** Three nodes of 192 MiB kept 640,000 small results, and were well. A run of one result was deleted. In 70 s the nodes restarted 2, 1 and 3 times, and 4 of 5 calls of `status` got no answer. A restart did not help, since the tombstone was on every disk.

**Cause.** `ResultIndex.compact` decoded the whole index, of 60 MiB, into a list. Each hold or release had also appended the run's whole listing again, since it changed the digest of the index's position.

**Fix.** `Compaction` streams the file twice: once to mark the blobs that stay, in the set that the index has anyway (`NamedBlobs`), and once to copy. A hold is no part of a position any more, and costs one short record.
See [the design](../indexes-exchange-news.md#compaction).

Two leads of the same kind were real. A damaged length in a record made a reader allocate all the rest of the file, and now nothing is allocated until the checksum has proved it. A compaction that found no room read the whole index again every second, and now only looks for room.

**Tests.** `CompactionTest.theHeapHoldsOnlyAFewRecordsAtATime` and `aFullDiskIsNotReadAgainAtEachTry`, `IndexExchangeTest.aHoldAppendsNoListingAgainAndRewritesNothing`, and `RecordFileTest.aDamagedLengthMakesNoRoomForTheRestOfTheFile`.

**Cost.** A compaction reads the file twice. After the upgrade, each index is sent the listings of the runs that were ever held once more.
