package idem.cluster.ledger;

/** What the control group believes about a node and its disk. */
public enum Standing {
    LIVE,
    /** Dead or out of reach. Its disk may well return. */
    SUSPECTED,
    /** Another disk has appeared at its address, so it was wiped or swapped. */
    REPLACED,
    /** An operator has taken it out for good. */
    REMOVED;

    public boolean isRetired() {
        return this == REPLACED || this == REMOVED;
    }
}
