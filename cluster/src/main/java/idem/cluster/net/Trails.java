package idem.cluster.net;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The paths from this node that have lately worked both ways. Where many links are broken, a detour that is drawn at
 * random seldom works, but a trail to one of the peer's neighbours leaves only one link to chance. It is thread-safe.
 */
final class Trails {
    private final Map<Address, Path> byEnd = new ConcurrentHashMap<>();

    void confirm(Address end, Path path) {
        // Nearly every packet confirms the same path again, and reading takes no lock.
        if (!path.equals(byEnd.get(end))) {
            byEnd.put(end, path);
        }
    }

    void doubt(Address end) {
        byEnd.remove(end);
    }

    /** Draws up to {@code most} paths that follow a trail, and then take one more hop to {@code peer}. */
    List<Path> towards(Address peer, Grid grid, int most) {
        List<Address> neighbours = new ArrayList<>(grid.neighboursOf(peer));
        Collections.shuffle(neighbours);
        return neighbours.stream()
                .map(byEnd::get)
                .filter(Objects::nonNull)
                .flatMap(trail -> trail.onTo(peer).stream())
                .limit(most)
                .toList();
    }
}
