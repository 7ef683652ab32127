package idem.cluster.overlay;

import idem.cluster.transport.Address;
import idem.cluster.transport.Lane;
import idem.cluster.transport.Route;
import java.util.Arrays;
import java.util.List;

/**
 * The nodes that a frame visits, from its sender to its receiver. Each is named by its address's {@link Address#key key},
 * so nodes whose views of the cluster differ still agree on what a path means.
 */
record Path(Address firstHop, long[] stops) {

    static Path of(List<Address> stops) {
        return new Path(stops.get(1), stops.stream().mapToLong(Address::key).toArray());
    }

    /** Returns the way back for a frame that visited {@code stops}, and was handed over by {@code lastHop}. */
    static Path back(long[] stops, Address lastHop) {
        long[] reversed = new long[stops.length];
        Arrays.setAll(reversed, i -> stops[stops.length - 1 - i]);
        return new Path(lastHop, reversed);
    }

    /** Returns the connection by which a frame sets out. */
    Route route() {
        return new Route(firstHop, Lane.BULK);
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
