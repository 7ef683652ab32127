package idem.engine.ports;

/**
 * A node that the control group's leader believes to be alive.
 *
 * @param node its number on the {@link Network}
 * @param former the number of the process that had its disk before it, or its own if none had
 * @param disk the one that it serves, as a {@link BlobRef} names it
 * @param cores how many threads it has for running shards
 * @param voter whether it is in the control group, and so is better spared in a large cluster
 * @param draining whether its shards should move elsewhere
 * @param speed how it did in a recent test that every node takes, or 0 if that is not known
 * @param slow whether that was far behind the other nodes, so that a run is better off without it
 */
public record Member(
        int node, int former, int disk, int cores, boolean voter, boolean draining, int speed, boolean slow) {
    public Member(int node, int former, int disk, int cores, boolean voter, boolean draining) {
        this(node, former, disk, cores, voter, draining, 0, false);
    }
}
