# Two old disks of five, and a slow third node, lost a saved run

**Found by** an independent review.

**How it showed.** After a power cut, two voters came back with old disks, and the only sound holder of a run started last. The other four reopened without it.

**Cause.** A survey stopped waiting for the fifth seat after 3 s.

**Fix.** That clause is gone. Seats that never stopped suffice only in a group of even size, since in an odd one they elect a leader by themselves. The tests that expected four of five to reopen now expect them to wait, and to bear two stale disks.

**Test.** `OldDisksTest.twoOldDisksOfFiveWaitForTheOnlySoundHolder`, `HandshakeRepliesTest.fourOfFiveNeverSuffice`, and `UntrustedDisksTest.fiveWaitForTheLastAndRecoverThoughTwoAreStaleAndTwoMissedTheEntry`.

**Cost.** Availability. Four or five voters, of which one does not come back from a power cut, wait for a node at its address, even an empty one, or for `idem cluster recover`.
