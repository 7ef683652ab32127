# A dead voter that was removed kept its seat

**Found by** an independent review.

**How it showed.** In the simulator, the leader fell between the removal and the change of seats, and the group never settled again.

**Cause.** Only that leader's memory knew that the seat must go.

**Fix.** A node that is down is now removed only once its seat has gone. Random schedules showed why: one came back just as it was removed, by when the group needed it. `SeatKeeper` also reads from the roster that a seat has no node.

**Test.** `QuorumTest.aDeadVoterThatWasRemovedLosesItsReplicaUnderTheNextLeader`.

**Cost.** None.
