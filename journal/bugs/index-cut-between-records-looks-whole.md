# An index that was cut between two records looked whole

**Found by** an independent review, as what was left of [an earlier bug](unreadable-index-lets-results-be-collected.md).

**How it showed.** A disk's `index` lost its last records, and nothing else. It no longer named their blobs, so the disk would have deleted them as garbage
once the ledger had forgotten them too. A recovery did not say that the file was damaged.

**Cause.** Each record has a checksum, but nothing said how many there were.

**Fix.** After each sync, `index/SyncedLength` notes the file's length in `index.length`. A shorter file counts as damaged, so the disk keeps every blob that it
held. Before such a file grows again it gets a stray byte, so the doubt outlasts restarts. The same holds for an older index that was copied into a newer folder,
and for the file `changes`. A header in the file itself would have gone back with such a copy, and would have needed every released index to be rewritten.

**Test.** `UnreadableFilesTest.aDiskWhoseIndexIsInDoubtKeepsAllThatItHeld`, whose new case fails without the fix. The test used to write its blob before the
index was begun, which put the index in doubt whatever the harm. It now begins the index first.

**Cost.** A write of 12 bytes, with no sync, after each sync of the index, and a new file in format 8. In return the folder is synced once for each file, and no longer at every sync. After a power cut the note may be as old as the
operating system's write-back, so a cut within those last seconds would still pass. A backup that is copied from a running node may have a note that is later
than its index. That disk then keeps the garbage that it was restored with.
