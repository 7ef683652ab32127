# A program's log went with the three nodes that had it

**Found by** those who [built the logs](../program-logs.md).

**How it showed.** A cluster of one node ran a program that printed a line. A second node joined, and the first was drained. The log was then empty.

**Cause.** A line was sent once, unconfirmed, to the next two nodes. Nothing synced it or copied it again, and no drain asked about it.

**Fix.** Each line names the disk that it was written on, and `LogKeepers` ranks three of the nodes that stay for each such disk, on different machines where it can.
`LogRepairer` sends whatever a node has to those keepers, until each process has said that it is synced. It does so when the keepers change, when the run stops, and
once a minute while the log grows. A drain, a removal and a node that is told to stop wait until two nodes that stay have every line of the node's.
A keeper that refuses lines, or does not answer, is replaced by the next in rank. If a call to the leaving node's own disk has hung for 10 s, nobody waits any longer; both came from a review of the first fix.
A node takes copies only for a run that its index knows, so a disk that missed a deletion does not bring the log back.

Sending all that a node has to its next two neighbours would have been simpler, but every line would in time have reached every node, and pushed others out.

Reading had a fault of the same kind, which was found by reading the code. A stored log was loaded under the limit of that moment, which is lower in a cluster that has
grown or has many logs open, so lines that were on the disk were left out. A stored log is now read whole.

**Test.** `LeavingDisksTest.aProgramsLogIsCopiedBeforeItsNodeLeaves` and `LogRepairTest`.

**Cost.** A sync for each write of a log's file, off the program's threads. A node that restarts sends its logs to their keepers once more, and is sent theirs.
A drain takes up to a second or two longer. Two new requests, and a new field in a stored line; earlier lines count as disk 0's.

**What remains.** No checkpoint waits for a log, so a machine that is lost for good can still take along the lines of its last milliseconds. Logs are still bounded.
Neither is a bug, by reasoning: no line is ever reported as saved, no result depends on one, and [the manual](../../docs/debugging.md) states both. To close the gap, each line would have to wait for two other machines.
That all three keepers could be workers [was one](lost-workers-take-the-log.md).
