package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/** Whether a leader has found the ledger to name all the results on a disk, and where they are. */
public enum DiskReconciliation {
    /** None has said since the disk's node joined, or since a recovery. In a cluster that was never recovered, only a fault is recorded. */
    @Tag(1)
    OPEN,
    @Tag(2)
    RECONCILED,
    /** The disk knew more of some run than the ledger did, or joined with an index that could not be read. */
    @Tag(3)
    AHEAD
}
