# A node that met a full disk as it started exited with 2, and was never started again

**Found by** reading, beside [the same fault for a name that is not known](name-server-outage-stops-a-node-for-good.md), and then staged.

**How it showed.** A new node could not write its identity, and exited with 2. So did a running one that could not write its era as it followed a recovery.
The shipped unit does not restart after that code, so they stayed down when the disk was well again.

**Cause.** Any failure of a file during a start counted as a wrong path, and any end of a running node as its being turned away.

**Fix.** A start gives 2 only for what can't pass by itself: a folder that is another cluster's, another build's, shared or in use, bad credentials (all `BadSetupException`),
a path that is forbidden or leads through a file, and a new node's port. Any other failure of a file gives 1. So does a restart in place that fails, since the next start will tell which kind it was.

**Test.** `NodeExitTest`. Its first two cases fail without the fix. A limit of 0 on the size of files stands in for the full disk.

**Cost.** Under the unit, a node whose disk stays full or read-only keeps restarting, and says why each time.
