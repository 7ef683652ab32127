# A node that was cut from the leader could not join

**Found by** those who fixed the control group's other bugs.

**How it showed.** In the simulator, a node started while its link to the leader was broken. It stayed out, though it reached all the others.

**Cause.** A request to join goes directly, since the node has no place in the overlay yet.

**Fix.** When two tries at one leader have had no answer, the next goes through another node (`Joiner`). From then on the overlay routes around the link.

**Test.** `OpenGroupBugsTest.aNodeJoinsThoughOnlyOthersReachTheLeader`.

**Cost.** One more kind of request. A leader that is too busy to answer gets a third of its requests to join through others.
