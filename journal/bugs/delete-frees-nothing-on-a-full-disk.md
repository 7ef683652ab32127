# On a full disk with a large index, `delete` freed nothing

**Found by** a tester of the store.

**How it showed.** A run filled a disk whose index had 49 MiB. `delete` exited with 0, but the index went on naming the run's results, so they were never collected. Each try at a new index took the disk to no free bytes at all.

**Cause.** `ResultIndex` gave up a deleted run's blobs only after it had written a whole new file, and the store leaves only 32 MiB.

**Fix.** It gives them up as soon as the tombstone is synced. The file is written anew once there is room for it, with up to 8 MiB to spare. Until then it keeps the run's names and hashes, which the tombstone overrules.

**Test.** `ResultIndexTest.aDeletedRunsBlobsAreGivenUpThoughTheIndexCannotBeRewritten`, which fails without the fix.

**Cost.** One more sync for each rewriting. A snapshot of the ledger can still outgrow the 32 MiB; that was not looked into.

**On real processes.** The bug's script gives the index 30 s to shrink, and so still exits with 1: results are collected only at the age of half an hour, and the index needs their room.
A copy waits 2,100 s, and requires both a rewritten index and over 150 MiB free, where the original took either. It exited with 0, in one run. A tester read the change, and found it justified.
