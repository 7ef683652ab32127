# A disk from before the last election loses its lease

**This bug is open.** Nothing is lost by it.

**Found by** a tester of the control group, with the checker's quick restarts.

**How it shows.** The leader of three is paused, and the others elect one of themselves. One of those two is restarted within a second, on a copy of its folder from before that election. There is no leader until the paused node is back.

**Cause.** It is the cost of [keeping a lease to one history](lease-opens-a-seat-of-another-history.md). The lease names the latest leader, and counts only for a disk that knows that one.

**Why the plain fix is unsafe.** This is by reasoning. The lease could list the earlier leaders too, and count for a disk that knows any of them. But such a disk may be from before two histories parted, and so belong to both.
A seat that was only paused refuses the other history, since its mark names a leader which that lacks. This one would have only a term and a position, which say nothing between histories. It could elect a voter that had kept running in the other, and confirm its reads.

**What a fix would need.** The lease would have to carry the whole mark and its leaders, and put them back on the disk before the seat opens. That changes what every survey and join is told, and was not tried.

**Test.** `OpenGroupBugsTest.aVoterRestartsByItsLeaseOnADiskFromBeforeTheLastElection`, which is expected to fail.
