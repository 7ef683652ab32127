package idem.cluster.speed;

import java.util.Map;
import java.util.Set;

/**
 * What the leader knows of the nodes' speeds.
 *
 * @param slow the nodes that should have no duties
 */
public record Ratings(Map<Integer, Integer> speedsByNode, Set<Integer> slow) {
    public static final Ratings NONE = new Ratings(Map.of(), Set.of());

    /** Returns a number that is in proportion to a node's speed, or 0 if that is not known. */
    public int speedOf(int node) {
        return speedsByNode.getOrDefault(node, 0);
    }
}
