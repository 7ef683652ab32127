package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/** What the control group believes about a node and its disk. */
public enum NodeState {
    @Tag(1)
    LIVE,
    /** Dead or out of reach. Its disk may well return. */
    @Tag(2)
    SUSPECTED,
    /** Another disk has appeared at its address, so it was wiped or swapped. */
    @Tag(3)
    REPLACED,
    /** An operator has taken it out for good. */
    @Tag(4)
    REMOVED,
    /** It has been away for so long that nothing waits for it any more. It may still join again. */
    @Tag(5)
    FORGOTTEN;

    public boolean isRetired() {
        return this == REPLACED || this == REMOVED || this == FORGOTTEN;
    }
}
