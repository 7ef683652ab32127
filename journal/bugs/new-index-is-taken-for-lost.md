# A new index was taken for one that had been lost

**Found by** a tester of the operator's tools.

**How it showed.** Nodes were killed just after the cluster's first submission. From then on, `recover` and `results --data` said `could not read all of` each of their indexes, which were sound.

**Cause.** An index with no record, on a disk with blobs, counts as [lost](unreadable-index-lets-results-be-collected.md), and is marked so for good. But a program is stored a second or more before the index hears of its run.

**Fix.** An index that is opened on a disk with no blobs gets a first record, of a kind that every build reads and that names no run. An index that is deleted or emptied is noticed as before, and one that is already marked stays so.

**Test.** `UnreadableFilesTest.anIndexThatHasNothingToListYetIsNotTakenForLost`, which fails without the fix.

**Cost.** One synced write when a node first starts.
