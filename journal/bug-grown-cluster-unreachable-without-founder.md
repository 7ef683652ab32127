# No command reached a grown cluster whose founder was down

**Found by.** An independent review.

**How it showed.** A cluster grew from one node to five. With the founder killed, the others elected a leader, but every command
said that no node answers.

**Cause.** A command began with the founders alone, and nothing kept what an earlier one had learnt.

**Fix.** Commands note the other nodes in the cluster's folder (`KnownNodes`), and ask them after the founders. The note is passed
over once a recovery has changed the founders. A folder that is read-only, or that has not been used since the cluster grew, still
knows only the founders, until the file is copied there.

**Test.** `FindingTheClusterTest.aGrownClusterIsFoundWithoutItsFounder`.

**Cost.** One more file in the cluster's folder.
