package idem.verifier.outcome;

import idem.api.RequestFailedException;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The requests that a failure has passed through, the latest first. It travels with a failed future as strings, and is
 * kept in a field of the {@link RequestFailedException} that no program can read. It is in no history.
 */
public final class Route {
    private static final int MOST_HOPS = 8;
    private static final int FIELDS = 5;
    private static final long FIELD = Layout.of(RequestFailedException.class).offsetOf("route");

    private Route() {}

    /** Returns the route of the future that {@code trace} fails. A long one loses its middle, and keeps its source. */
    public static String[] of(Trace trace) {
        List<ThrowSite> hops = new ArrayList<>(trace.via());
        hops.addFirst(trace.site());
        if (hops.size() > MOST_HOPS) {
            hops.remove(MOST_HOPS / 2);
        }
        return hops.stream()
                .flatMap(hop -> Stream.of(
                        Long.toString(hop.id()),
                        hop.object(),
                        Long.toString(hop.request()),
                        hop.during(),
                        hop.sender()))
                .toArray(String[]::new);
    }

    /** Returns {@code failure}, which is new, with its route. */
    public static RequestFailedException attach(RequestFailedException failure, String[] route) {
        RawFields.putReference(failure, FIELD, route);
        return failure;
    }

    /** It is empty for an exception that the program made itself. */
    static List<ThrowSite> in(RequestFailedException failure) {
        List<ThrowSite> hops = new ArrayList<>();
        if (RawFields.getReference(failure, FIELD) instanceof String[] route) {
            for (int at = 0; at < route.length; at += FIELDS) {
                hops.add(new ThrowSite(
                        Long.parseLong(route[at]),
                        route[at + 1],
                        Long.parseLong(route[at + 2]),
                        route[at + 3],
                        route[at + 4]));
            }
        }
        return hops;
    }
}
