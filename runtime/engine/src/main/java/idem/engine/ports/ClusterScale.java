package idem.engine.ports;

import idem.verifier.stored.Tag;

/**
 * Says whether a cluster follows the rules for hundreds of nodes. Some node of such a cluster is always in trouble, and whatever
 * involves every host is dear for the leader. The control group decides it for all nodes and runs, and nothing else counts nodes for that.
 */
public enum ClusterScale {
    @Tag(1)
    SMALL,
    @Tag(2)
    LARGE,
    /** It was large, and follows a small cluster's rules. */
    @Tag(3)
    SHRUNK;

    public boolean isLarge() {
        return this == LARGE;
    }
}
