# A snapshot that had no room took what was left for the log

**Found by** an independent review, by reading.

**How it showed.** A voter had a ledger of 3 MB, and 2 MiB free. After 1,024 entries, its snapshot failed for lack of space.

**Cause.** The half-written draft stayed, and was written again after every entry. The store leaves 32 MiB free, and a ledger can be larger than that.

**Fix.** A snapshot is put off unless there is room for it, and as much again up to 8 MiB. It is tried again after 256 entries. The log goes on meanwhile, so runs can be deleted.

**Test.** `LargeSnapshotTest` fails without the fix.

**Cost.** The log is not trimmed while there is no room.
