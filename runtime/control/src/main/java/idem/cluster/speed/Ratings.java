package idem.cluster.speed;

import java.util.Map;
import java.util.Set;

/**
 * What the leader knows of the nodes' speeds.
 *
 * @param slow the nodes that should have no duties
 * @param alarmed those that say that they have just slowed down, and await their verdicts
 */
public record Ratings(Map<Integer, Integer> speedsByNode, Set<Integer> slow, Set<Integer> alarmed) {
    public static final Ratings NONE = ofSlow(Set.of());

    static Ratings ofSlow(Set<Integer> slow) {
        return new Ratings(Map.of(), slow, Set.of());
    }

    /** Says whether these differ from some others only in their speeds. */
    public boolean hasVerdictsOf(Ratings others) {
        return slow.equals(others.slow) && alarmed.equals(others.alarmed);
    }

    /** Returns a number that is in proportion to a node's speed, or 0 if that is not known. */
    public int speedOf(int node) {
        return speedsByNode.getOrDefault(node, 0);
    }
}
