# After a power cut, a voter that had missed a change of seats never reopened

**Found by** an independent review.

**How it showed.** In the simulator, three of five seats were sound and every node was up, yet there was never a leader.

**Cause.** The laggard asked only the seats that its own log named.

**Fix.** A survey asks nodes about all of their seats, and also asks whichever nodes have lately asked this one.

**Test.** `QuorumTest.aVoterThatMissedAChangeOfReplicasHelpsAfterAPowerCut`.

**Cost.** A new request and reply.
