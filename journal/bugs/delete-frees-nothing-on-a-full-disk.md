# On a full disk with a large index, `delete` freed nothing

**Found by** a tester of the store.

**How it showed.** A run filled a disk whose index had 49 MiB. `delete` exited with 0, but the index went on naming the run's results, so they were never collected. Each try at a new index took the disk to no free bytes at all.

**Cause.** `ResultIndex` gave up a deleted run's blobs only after it had written a whole new file, and the store leaves only 32 MiB.

**Fix.** It gives them up as soon as the tombstone is synced. The file is written anew once there is room for it, with up to 8 MiB to spare. Until then it keeps the run's names and hashes, which the tombstone overrules.

**Test.** `ResultIndexTest.aDeletedRunsBlobsAreGivenUpThoughTheIndexCannotBeRewritten`, which fails without the fix.

**Cost.** One more sync for each rewriting. A snapshot of the ledger can still outgrow the 32 MiB; that was not looked into.

## The blobs still stayed for half an hour

**Cause.** The bug's script went on failing, since a deleted run's blobs were collected only as any garbage is. A full disk waits just a minute, but it counts as full only with at most 32 MiB free, or for a minute after it has refused a blob.
The cancel ended the refusals and left about 40 MiB. That this is why the minute did not apply is from reading the code.

**Fix.** The leader remembers for five minutes which blobs the deleted runs had (`DeletedBlobs`). Those go from any disk once they have been untouched for 15 s, which is three of a live client's holds.
A copy that has been held or written since the deletion gets the usual half hour. A submission that is slower still is asked to store the blob again, as ever, since nothing is named before its holders have been asked.
If the leader changes first, or a disk is away, the blobs go as other garbage, [whatever restarts come between](killed-clients-upload-blocks-a-run.md).

**Tests.** `DeletedRunsTest.aDeletedRunsBytesGoSoonThoughTheyAreNewAndTheDiskHasRoom` fails without the fix. `CollectorTest.aDeletedRunsBlobGoesSoonUnlessItIsNamedOrHasBeenHeldSince` guards the other side. The bug's script exits with 0, unchanged.

**Cost.** The leader keeps a deleted run's hashes for five minutes. No format or message changes.

**A submission that reads the deleted run.** A client holds the results behind `--input-from` only once its wiring has ended. With the run deleted 5 s into a wiring of over 30 s, the submission exited with 1, named the missing file, and began no run.
That is what [the manual](../../docs/deleting.md) says, so it was left. Holding them from the start would keep all of a deleted run's results for another half hour.
