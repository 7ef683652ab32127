package idem.cluster.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the store needs to know of the cluster's membership. It may be out of date, is thread-safe, and never blocks. */
public interface DiskDirectory {
    /** Returns the disks whose nodes are believed to be alive. */
    List<Disk> live();

    /** Returns the disks that are not retired, whether or not their nodes are alive. */
    List<Disk> known();

    /** Says whether a disk is known to be gone for good. A disk that has not been heard of yet is not. */
    boolean isRetired(int disk);

    /** Says whether an operator means to stop a disk's node. Its copies can be read, but no longer count. */
    boolean isDraining(int disk);

    /** Says whether a disk is the leader's, in a cluster so large that the leader has need of its core. */
    default boolean isBusyLeading(Disk disk) {
        return false;
    }

    /** Says whether a disk is on a voter's machine, in a cluster so large that voters are given no other work. */
    default boolean isSparedVoter(Disk disk) {
        return false;
    }

    /** Returns where copies go, among these disks. */
    ReplicationPolicy policy();

    /** Returns the number of the latest process to have served a disk, or -1. */
    int nodeOf(int disk);

    /** Returns how many cores a disk's node has, or 1 if that is not known. */
    default int coresOf(int disk) {
        return 1;
    }

    /**
     * Asks the control group where a durable blob is now. For a checkpoint's layer it names only the copies that repair has
     * added. The future fails if no leader answers.
     */
    CompletableFuture<List<Integer>> holdersOf(String sha256);
}
