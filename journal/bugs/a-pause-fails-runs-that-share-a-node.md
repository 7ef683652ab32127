# A pause failed runs that shared a node

**Found by** a tester of the core.

**How it showed.** Five runs with no state published results on three nodes. Two nodes were paused for 25 s, and four of the runs failed for lack of memory on the third.

**Cause.** Each run could hold a quarter of the heap while nothing committed.

**Fix.** What the node's other runs hold comes out of a run's limit (`Backlogs`): logs, results, queues, images and spare pages. Each run is left a sixteenth of the heap divided by their number, and 256 KiB in any case,
so one that can't commit never stops another. The room for images is divided too, though each run may always have one.

With only that, the runs survived, but the node still filled and restarted. A result that is being stored also has a piece on its way to each of two disks, and those now count too.

**Test.** `SharedNodeTest`.

**Cost.** Runs that share a node commit more often when they hold much between them. Not measured.
