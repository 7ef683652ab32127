# A spare that died while it opened its seat blocked all other replacements

**Found by** an independent review.

**How it showed.** Three of five voters vanished, 5 s apart, and so did the spare that was offered the first one's seat. No seat was replaced, though four other spares were live, and the third loss ended the group.

**Cause.** The leader makes one change at a time, and waited 10 s for the answer to its offer, even from a node that it had since suspected.

**Fix.** `VoterReconfigurer` gives up an unanswered offer as soon as its node is suspected. Nothing has been logged by then. A spare that dies after it has answered still costs up to 12 s.

**Test.** `RentedMachinesTest.aSpareThatVanishesBeforeItHasTakenItsReplicaHoldsUpNoOther`.
