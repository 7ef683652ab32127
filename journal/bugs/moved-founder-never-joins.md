# A founder that moved had a seat, and never joined

**Found by** a tester of the control group.

**How it showed.** A cluster was founded on one node, and grew to two. The founder's folder was then started at another address, with a cluster's folder that named no other node.
It [got its new seat](one-of-two-voters-cannot-move.md), so the group had a leader, but it ran and stored nothing.

**Cause.** A node looked for the leader only at the addresses in the cluster's folder. Its seat knew better, and nobody asked that.

**Fix.** A node that has no view yet also asks the voters that its seats name. A neighbour had the same cause: a restarted founder whose link to the leader was broken asked to join only through other founders.
Those voters now pass that on too. Whom the leader admits is unchanged.

**Test.** `OpenGroupBugsTest.aFounderThatMovesFindsTheLeaderThroughItsSeat`, and `BrokenLinkTest.aFounderJoinsThroughALaterVoterThatOnlyItsSeatKnows`.

**Cost.** None.
