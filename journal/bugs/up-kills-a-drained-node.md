# A drained voter that was restarted got no seat

**Found by** an independent review.

**How it showed.** `cluster up` waited 90 s for the group to settle, and then killed the node.

**Cause.** The restart closed its seat, and no draining node was ever offered one.

**Fix.** With no spare, a draining node takes a new seat in place of its own closed one.

**Test.** `QuorumTest.aDrainedVoterThatRestartsVotesAgainIfThereIsNoSpare`.

**Cost.** None.
