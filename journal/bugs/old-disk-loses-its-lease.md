# A disk from before the last election lost its lease

**Found by** a tester of the control group, with the checker's quick restarts.

**How it shows.** The leader of three is paused, and the others elect one of themselves. One of those two is restarted within a second, on a copy of its folder from before that election. There is no leader until the paused node is back.

**Cause.** It is the cost of [keeping a lease to one history](lease-opens-a-seat-of-another-history.md). The lease names the latest leader, and counts only for a disk that knows that one.

**Why the plain fix is unsafe.** This is by reasoning. The lease could list the earlier leaders too, and count for a disk that knows any of them. But such a disk may be from before two histories parted, and so belong to both.
A seat that was only paused refuses the other history, since its mark names a leader which that lacks. This one would have only a term and a position, which say nothing between histories. It could elect a voter that had kept running in the other, and confirm its reads.

**Fix.** Under each new leader, a voter adds its synced mark and the whole list of leaders to its memo in the machine's memory. A process that has a lease, but whose disk does not know the lease's leader, puts that mark and those leaders back on the disk, and then takes the lease over.
It does so only if the disk's own mark is in that history, by leader and by version. The disk is then like one whose replica has fallen behind while its node heard the news, and it refuses the other history as that one would.

It is done only when a survey lacks answers, and shows a log that has reached the mark. So voters that were all restored on purpose keep the marks of their backups.

**What is left.** A disk from before its replica was made has no replica to open, and waits for every voter as an empty disk does.

**Test.** `OpenGroupBugsTest.aVoterRestartsByItsLeaseOnADiskFromBeforeTheLastElection`, which fails without the fix, and `itDoesNotIfThatDiskIsOfAnotherHistory`.

**Cost.** The memo has two more fields, and is written once more for each leader. An older memo reads as one without them.
