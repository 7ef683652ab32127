package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.stream.Stream;

/**
 * A mark that is kept apart from a voter's data, so that it does not go back with them. It moves only when a node votes
 * that never did before, since the old voters would not think to ask that one.
 *
 * @param voters every node beyond the first voters that has been seen to vote
 * @param at a committed position at which the latest of them did
 */
public record Growth(List<Address> voters, LogPosition at) {
    public static final Growth NONE = new Growth(List.of(), LogPosition.EMPTY);

    Growth with(List<Address> later, LogPosition committed) {
        return new Growth(
                Stream.concat(voters.stream(), later.stream()).distinct().toList(), LogPosition.max(at, committed));
    }
}
