package idem.cluster.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes.
 *
 * @param outgoing the previous seats while a change is under way, when a decision needs a majority of both lists
 */
public record VoterConfiguration(List<VoterId> seats, List<VoterId> outgoing) {
    public boolean isChanging() {
        return !outgoing.isEmpty();
    }

    /** Lists the seats that vote, and not only as the incoming ones of a change. */
    public List<VoterId> established() {
        return isChanging() ? outgoing : seats;
    }

    /** Says whether Ratis elects a seat whatever the others answer, as it does while a group of one is or becomes a pair. */
    public boolean electsUnasked(String id) {
        return established().size() == 1 && established().getFirst().id().equals(id);
    }

    /**
     * Says whether a seat is leaving in a change to a pair. Nothing from that change on is committed unless both of the pair
     * have it, so the leaving seat may vote for one of them that lacks it.
     */
    public boolean leavesAPair(VoterId seat) {
        return seats.size() == 2 && outgoing.contains(seat) && !seats.contains(seat);
    }

    public List<VoterId> all() {
        return Stream.concat(seats.stream(), outgoing.stream()).distinct().toList();
    }
}
