# A voter that moved left a seat that nothing removed

**Found by** an independent review.

**How it showed.** The leader of three was started at once at another address. The group then had four seats, and did not survive the loss of one node.

**Cause.** The old seat was taken for that of a founder that had yet to join, and a lost seat with no spare stayed for good.

**Fix.** A seat has left if no node is at its address, and either it is not a founder's or its folder has turned up elsewhere. Such a seat is replaced or dropped. Left: one of two voters can't move, since the pair can commit nothing without it.

**Test.** `QuorumTest.aLeaderThatMovesLeavesNoReplicaAtItsOldAddress`.

**Cost.** None.
