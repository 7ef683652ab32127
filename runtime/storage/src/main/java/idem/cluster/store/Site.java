package idem.cluster.store;

/**
 * A disk that is not retired, with all that decides which copies go there.
 *
 * @param draining whether an operator means to stop its node
 * @param voter whether its node has a replica in the control group
 * @param server whether it may vote and hold durable blobs, which a worker may not
 * @param zone names the machines that may all be lost with it
 */
public record Site(Disk disk, boolean live, boolean draining, boolean voter, boolean server, String zone) {
    /** Describes a server that names no zone. */
    public Site(Disk disk, boolean live, boolean draining, boolean voter) {
        this(disk, live, draining, voter, true, "");
    }

    /** Names what fails together with it. Two replicas on one machine count as one, and so as a rule do two copies. */
    String machine() {
        return disk.machine();
    }

    boolean stays() {
        return !draining;
    }
}
