# `cluster up` and `down` on a copy of a running cluster drove the original

**Found by.** An independent review.

**How it showed.** A copy with no data at all came "up", gave every result, and its `down` killed the original.

**Cause.** Each node's `process` file was copied with the rest, and nothing tied the process to its folder.

**Fix.** The mark on a node's command line has a `FolderStamp`, made from the folder's real path and its inode, and a record
counts only in a folder that still has one of those. So a copy has no nodes, and `down` on a folder that was moved finds those
that still run. They don't outlast the move for long: each [sees that its data folder has vanished](vanished-folder-begins-a-history.md),
and stops within seconds, since it can't restart at the old path. `cluster up` on the moved folder starts them again, with the saved results.

**Test.** `LocalFolderTest.aCopyOfARunningClustersFolderNeitherPassesForItNorStopsIt`.

**Cost.** None.
