# With one of three dead, restarting another stopped the cluster

**Found by** an independent review.

**How it showed.** Two nodes ran with whole disks, and had no leader until the third came back.

**Cause.** A restarted seat of three must hear from both others, since it can't rule out that it forgot an entry which only it and the dead node held.

**Fix.** With no spare, an odd group drops a dead seat: at once if its machine refuses connections, and after a minute of silence otherwise. Every later entry is then on enough of the living. An even group adds a spare beside a silent seat.
A restart before the drop still waits. No fix is possible there: docs/failures.md gives the two pasts that the survivors can't tell apart.

**Test.** `QuorumTest.aGroupThatHasDroppedItsDeadOutlastsARestart`, and the end of each schedule of `GroupSchedulesTest`.

**Cost.** A silent voter that was dropped can't help if it wakes just as another fails. A cluster counts as settled once it has dropped its dead voter.
