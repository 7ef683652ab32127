package idem.cluster.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes.
 *
 * @param outgoing the previous seats while a change is under way, when a decision needs a majority of both lists
 */
public record Seating(List<Seat> seats, List<Seat> outgoing) {
    public boolean isChanging() {
        return !outgoing.isEmpty();
    }

    public List<Seat> all() {
        return Stream.concat(seats.stream(), outgoing.stream()).distinct().toList();
    }
}
