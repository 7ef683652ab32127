# A disk of a later era stops a restored cluster

**This bug is open.** No fix has been tried, for lack of time.

**Found by** a tester of the operator's tools.

**How it showed.** A backup from before a recovery was restored. When a node that had followed that recovery returned, every node gave up its seat.

**Cause.** A node follows any later era, even one that has no group left.

**A way to fix it.** Leave a working group only for an era that has a leader, or a recovery under way.

**Test.** A case of `ReturningDiskTest`, which is expected to fail.
