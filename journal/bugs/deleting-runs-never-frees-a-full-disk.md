# Deleting runs never freed a disk that was full to the last byte

**Found by** a tester of the operator's tools.

**How it showed.** The smallest of three disks filled up to its headroom with results, and its index and log then took the rest. A run that had three quarters of it was deleted. The other disks freed that in 10 s, and this one never did.

**Cause.** The disk could not append the tombstone, and so never came to the compaction that gives up the blobs.

**Fix.** An index obeys a tombstone that it can't write, since the control group has committed that. It goes on trying to write it, and until then tells nobody that it has. A compaction follows each answer of the leader, also one that could not be added.
An append that only partly fitted is taken back, or it would count as damage, and have every run sent again.

**Test.** `CompactionTest.aDiskWithNoRoomForATombstoneGivesUpTheBlobsAndNeverClaimsToHaveNotedIt`.

**Cost.** If such a disk stops before it has room again, it still lists the deleted run, without its bytes. A recovery from that disk alone would show the run, with its results missing. It would have shown it before too.
