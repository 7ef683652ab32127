package idem.cluster.ledger;

import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.verifier.stored.Tag;

/**
 * One life of a node's process, as it introduces itself.
 *
 * @param life drawn at random when the process started
 * @param folder drawn at random when its data folder was first used
 * @param worker whether it never votes, and holds only what can be computed again; any other node is a server
 * @param zone names the machines that may all be lost with it, or is empty
 * @param twin whether it runs the twins of runs, and nothing else; it then has no optimizing compiler
 * @param build its {@link Build#id}; it computes only for the runs that are pinned to that
 * @param delegates whether it is a server that gets no shards, since its {@link Address#attachedWorker} has its cores
 */
public record NodeIdentity(
        @Tag(1) long life,
        @Tag(2) String folder,
        @Tag(3) Address address,
        @Tag(4) String machine,
        @Tag(5) int cores,
        @Tag(6) boolean worker,
        @Tag(7) String zone,
        @Tag(60) boolean twin,
        @Tag(40) String build,
        @Tag(8) boolean delegates) {
    /** Describes a node that is one process. */
    public NodeIdentity(
            long life,
            String folder,
            Address address,
            String machine,
            int cores,
            boolean worker,
            String zone,
            boolean twin,
            String build) {
        this(life, folder, address, machine, cores, worker, zone, twin, build, false);
    }

    /** Describes a node of this build that runs ordinary runs. */
    public NodeIdentity(
            long life, String folder, Address address, String machine, int cores, boolean worker, String zone) {
        this(life, folder, address, machine, cores, worker, zone, false, Build.id());
    }

    /** Describes a server that names no zone. */
    public NodeIdentity(long life, String folder, Address address, String machine, int cores) {
        this(life, folder, address, machine, cores, false, "");
    }
}
