package idem.cluster.net;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The nodes that a frame visits, from its sender to its receiver. Each is named by its address's {@link Address#key key},
 * so nodes whose views of the cluster differ still agree on what a path means.
 */
record Path(Address firstHop, long[] stops) {
    static final int MOST_STOPS = 6;

    static Path of(List<Address> stops) {
        return new Path(stops.get(1), stops.stream().mapToLong(Address::key).toArray());
    }

    /** Returns the way back for a frame that visited {@code stops}, and was handed over by {@code lastHop}. */
    static Path back(long[] stops, Address lastHop) {
        long[] reversed = new long[stops.length];
        Arrays.setAll(reversed, i -> stops[stops.length - 1 - i]);
        return new Path(lastHop, reversed);
    }

    /** Returns this path with one more stop, unless it has been there, or is as long as a path may be. */
    Optional<Path> onTo(Address next) {
        if (stops.length == MOST_STOPS || Arrays.stream(stops).anyMatch(stop -> stop == next.key())) {
            return Optional.empty();
        }
        long[] longer = Arrays.copyOf(stops, stops.length + 1);
        longer[stops.length] = next.key();
        return Optional.of(new Path(firstHop, longer));
    }

    /** Says whether a frame that visited {@code theirs} came the opposite way along this path. */
    boolean isReverseOf(long[] theirs) {
        boolean same = theirs.length == stops.length;
        for (int i = 0; same && i < stops.length; i++) {
            same = theirs[i] == stops[stops.length - 1 - i];
        }
        return same;
    }

    int hops() {
        return stops.length - 1;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Path path && Arrays.equals(stops, path.stops);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(stops);
    }
}
