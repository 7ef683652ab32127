package idem.cluster.transport;

import idem.verifier.stored.Tag;

/**
 * The time between two recoveries of a cluster. Nodes of different generations never exchange more than a greeting, and the one
 * in the earlier generation then leaves it for good, unless the other has yet to join a control group in its own.
 *
 * @param number how many recoveries led up to it
 * @param nonce is random, and orders two recoveries that did not know of each other
 */
public record ClusterGeneration(@Tag(1) int number, @Tag(2) long nonce) implements Comparable<ClusterGeneration> {
    public static final ClusterGeneration FIRST = new ClusterGeneration(0, 0);

    /** Reads what {@link #toString} wrote. */
    public static ClusterGeneration parse(String text) {
        String[] parts = text.split("-", -1);
        if (parts.length != 2) {
            throw new IllegalArgumentException("'" + text + "' does not name a generation");
        }
        return new ClusterGeneration(Integer.parseInt(parts[0]), Long.parseUnsignedLong(parts[1], 16));
    }

    public ClusterGeneration next() {
        return new ClusterGeneration(number + 1, Secrets.drawLong());
    }

    public boolean isAfter(ClusterGeneration other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ClusterGeneration other) {
        return number != other.number ? Integer.compare(number, other.number) : Long.compare(nonce, other.nonce);
    }

    @Override
    public String toString() {
        return number + "-" + Long.toHexString(nonce);
    }
}
