package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.verifier.stored.Tag;
import java.util.List;

/**
 * A log position that is kept apart from a voter's data, so that it does not go back with them. It moves whenever a node joins the
 * voters, since the earlier ones would not think to ask that one.
 *
 * @param voters the nodes that were last seen to vote, or none if those are the first voters
 * @param at a committed position at which the latest to join them had done so
 */
public record ReconfigurationMarker(
        @Tag(1) List<Address> voters, @Tag(2) LogPosition at) {
    public static final ReconfigurationMarker NONE = new ReconfigurationMarker(List.of(), LogPosition.EMPTY);

    /** Returns what is to be kept once the voters are {@code now}. */
    ReconfigurationMarker with(List<Address> first, List<Address> now, LogPosition committed) {
        if (lacksAnyOf(first, now)) {
            return new ReconfigurationMarker(now, LogPosition.max(at, committed));
        }
        return now.containsAll(lastSeen(first)) ? this : new ReconfigurationMarker(now, at);
    }

    /** Forgets the voters that are not among some nodes. */
    ReconfigurationMarker among(List<Address> first, List<Address> nodes) {
        return with(first, lastSeen(first).stream().filter(nodes::contains).toList(), at);
    }

    boolean lacksAnyOf(List<Address> first, List<Address> nodes) {
        return !lastSeen(first).containsAll(nodes);
    }

    private List<Address> lastSeen(List<Address> first) {
        return voters.isEmpty() ? first : voters;
    }
}
