# One read error in an index let the last copies be deleted

**Found by.** An independent review.

**How it showed.** A disk that had missed a recovery returned with the last copies of a run. Its index gave `EIO` once, as the
node started, and the results were collected as garbage.

**Cause.** Any error made the index count as empty, and a disk deletes what its index does not name when the leader says so.

**Fix.** If any part of an index is unreadable, damaged or can't be decoded, or the index is gone, it names every blob that the
disk held when it was opened. An index that was gone begins with a gap, so the doubt outlasts restarts. The file is read around
bad sectors, a record that can't be decoded costs only itself, and after an error it is read again until that works. Until then a
drain of that node waits, and a recovery and `results --data` name the file. The leader collects nothing while a live disk knows
more than the ledger. An `identity` or `era` that gives an error, with no sound mirror, stops the node, and is not written over.
An index that has been cut short exactly between two records is [a bug of its own](index-cut-between-records-looks-whole.md).

**Test.** `UnreadableFilesTest`, all of whose cases fail without the fix.

**Cost.** A disk whose index has ever been damaged, even by a torn write, never collects the garbage that it held when its node
started. A node with an index that stays unreadable can be removed only once it is stopped.
