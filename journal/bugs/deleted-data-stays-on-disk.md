# Parts of a deleted run stay on a disk

**Half of this is fixed.**

**Found by** an independent review of the documents' warnings.

**Fixed.** The `fenced-` folders that a recovery leaves kept a deleted run's names and hashes for good. Their runs are copied to the index as they are set aside, and no node reads them again. A node now deletes them
when it next takes a run out of its index. The test is `DeletedRunsTest.theReplicasThatARecoverySetAsideKeepNoDeletedRun`. The cost is that whoever wants to study those logs must copy them first.

**Open, and not tried.** A disk whose index is damaged keeps every blob that it has when its node starts. By reasoning, it can't tell a deleted run's blob whose record it lost from the last copy of a result that the cluster has forgotten,
since a tombstone names no blobs. It could note the blobs that it has seen a deletion free, which it now keeps if it restarts within their half hour.
