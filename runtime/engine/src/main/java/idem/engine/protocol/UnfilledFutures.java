package idem.engine.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The futures without values in the checkpoint of a shard that is at rest.
 *
 * @param lacked other shards' futures, whose values may be on their way
 * @param own some of its own, whose values are not
 */
public record UnfilledFutures(List<WaitForEdge.Value> lacked, List<WaitForEdge.Value> own) {
    public static final UnfilledFutures NONE = new UnfilledFutures(List.of(), List.of());

    /** No list is longer, since the leader gets those of every shard. */
    public static final int MOST_NAMES = 1024;

    /** Says whether every future that is lacked is unsettled at its home too. */
    public static boolean areUnfilledAtHome(Collection<UnfilledFutures> shards) {
        Set<WaitForEdge.Value> unfilled =
                shards.stream().flatMap(shard -> shard.own.stream()).collect(Collectors.toSet());
        return shards.stream().allMatch(shard -> unfilled.containsAll(shard.lacked));
    }
}
