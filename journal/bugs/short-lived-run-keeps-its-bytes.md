# A run that was deleted as it ended kept its bytes for half an hour

**Found by.** CI.

**How it showed.** `DeletedRunsTest.aDeletedRunsBytesGoSoonThoughTheyAreNewAndTheDiskHasRoom` failed now and then: a deleted run's
result was still on the disk after a minute.

**Cause.** The leader learned which blobs had been deleted by comparing the ledgers of two rounds of collection, which are at least
half a second apart. It missed a run that came and went between two rounds, and the results that a run saved after the last round
that saw it. Those waited as other garbage does. Rounds that are skipped, as on a busy machine, widened the gap.

**Fix.** `DeletedBlobs` follows the ledger on the control thread, at each change, and queues the records of the runs that leave. The
next round goes through their results, off that thread as before. What may be collected is decided as before; only the wait changes.
`BlobTracker` also compares ledgers, but keeps only what the latest one names, so it may skip any.

**Test.** `DeletionSchedulesTest.aRunThatIsDeletedTheMomentThatItEndsLeavesTheDisksAsSoon`, a seeded simulation, which fails without the fix.
The first case, repeated 40 times on three busy cores, failed seven times without the fix, and never with it.

**Cost.** One pass over the list of runs for each version of the ledger that the leader sees.
