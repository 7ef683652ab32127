# A node at a removed one's address lost its replica at a mere drain

**Found by** an independent review, by reading.

**How it showed.** One of three voters was removed, and a new node was started at its address. When that was drained, the group became a pair, though a drained voter keeps its replica if no other node can take it.
The same happened to a node whose own removal had timed out and been undone.

**Cause.** The leader noted the address of each node that it was asked to remove, and kept the note for its whole term.

**Fix.** `VoterReconfigurer` drops the note once a node at that address is live and not draining. A removal that is still wanted asks again, and drains the node.

**Test.** `QuorumTest.soDoesOneAtTheAddressOfARemovedNode`, which fails without the fix, and `soDoesOneWhoseRemovalWasGivenUp`.

**Cost.** None.
