# `cluster up` killed every node if one could not start

**Found by.** An independent review.

**How it showed.** With one node's port taken, `up` stopped the two sound nodes, and the cluster stayed down.

**Cause.** Any node's failure closed the whole `LocalCluster`.

**Fix.** For a cluster that has been up before, `up` starts what it can, names each failure, leaves the rest running, and exits
with 1. That holds too if the nodes don't all join in time. **A cluster of three still does not answer** with two: after all have
restarted, one of the two disks might be stale, so [the control group waits for the third](../docs/failures.md#disks), or for
`cluster recover`. The script that showed the bug demands an answer from two of three, and so still exits with 1. Its copy differs
in one line: `up(heap="200m")` is `up(nodes=5, heap="200m")`.

**Test.** `LocalFolderTest.aNodeThatCanNotStartKeepsNoOtherDown`.

**Cost.** None.
