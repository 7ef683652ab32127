# A draining disk's copies don't count

**Problem.** `drain` promises that a node can be stopped when it returns. The first rule was that each saved result on
the node must have two other live holders. Reading it with several nodes in mind showed the hole: drain the three holders
of one result, and each is vouched for by the other two. Repair saw three live copies and made no more, so stopping all
three, as the command had allowed, would have left none.

**Options.** Allowing one draining node at a time is simple, but shrinking from 600 nodes to 100 would take 500 rounds,
and move most copies several times. So instead repair and the wait both ignore copies on draining disks, and new blobs go
to those disks last. `RepairerTest` drains and stops all holders of a result at once, and `ResizingTest` replaces two of
three node processes during a run.

**A recorded holder need not have its copy.** An independent review found that the wait could end with one real copy on
the nodes that stay. It now goes by what repair's surveys have seen on the disks, which takes a few seconds more.

**Checkpoints are not waited for.** They can be recomputed, and the next one stores a draining disk's layers elsewhere.
Stopping several nodes the moment that they are drained can therefore cost a restart from the beginning, but no result.

**Keeping a run alive for the test.** A workload long enough for a slow machine would make the reference slow too. The
test runs a small stencil over links with 20 ms of delay, and lifts the delay when it has finished resizing.
