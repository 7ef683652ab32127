package idem.cluster.store;

/**
 * A disk that is not retired, with all that decides which copies go there.
 *
 * @param draining whether an operator means to stop its node
 * @param voter whether its node has a seat in the control group
 */
public record Site(Disk disk, boolean live, boolean draining, boolean voter) {
    /** Names what fails together with it. Two seats on one machine count as one, and so as a rule do two copies. */
    String machine() {
        return disk.machine();
    }

    boolean stays() {
        return !draining;
    }
}
