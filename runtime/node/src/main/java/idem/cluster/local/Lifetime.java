package idem.cluster.local;

/** What becomes of a local cluster's nodes when the process that started them ends. */
public enum Lifetime {
    /** They end with it, even if it is killed. */
    TIED,
    /** They carry on. */
    DETACHED
}
