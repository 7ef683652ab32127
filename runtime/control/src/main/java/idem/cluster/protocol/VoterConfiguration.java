package idem.cluster.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes.
 *
 * @param outgoing the previous replicas while a change is under way, when a decision needs a majority of both lists
 */
public record VoterConfiguration(List<VoterId> replicas, List<VoterId> outgoing) {
    public boolean isChanging() {
        return !outgoing.isEmpty();
    }

    /** Lists the replicas that vote, and not only as the incoming ones of a change. */
    public List<VoterId> established() {
        return isChanging() ? outgoing : replicas;
    }

    /** Says whether Ratis elects a replica whatever the others answer, as it does while a group of one is or becomes a pair. */
    public boolean electsUnasked(String id) {
        return established().size() == 1 && established().getFirst().id().equals(id);
    }

    /**
     * Says whether a replica is leaving in a change to a pair. Nothing from that change on is committed unless both of the pair
     * have it, so the leaving replica may vote for one of them that lacks it.
     */
    public boolean leavesAPair(VoterId replica) {
        return replicas.size() == 2 && outgoing.contains(replica) && !replicas.contains(replica);
    }

    public List<VoterId> all() {
        return Stream.concat(replicas.stream(), outgoing.stream()).distinct().toList();
    }
}
