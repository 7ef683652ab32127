package idem.cluster.leader.runs;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * How fast the nodes were in their warm-ups, as they told this leader. It is only a hint for placing a run, so it is not in the
 * ledger, and the nodes tell the next leader again. It is thread-safe.
 */
final class NodeSpeeds {
    /** A rented machine is as fast as its neighbours let it be, and those come and go. */
    private static final long GOOD_FOR_NS = TimeUnit.HOURS.toNanos(1);

    private record Heard(int speed, long atNs) {}

    private final Map<Integer, Heard> byNode = new ConcurrentHashMap<>();

    void hear(int node, int speed, long nowNs) {
        byNode.values().removeIf(heard -> nowNs - heard.atNs > GOOD_FOR_NS);
        byNode.put(node, new Heard(speed, nowNs));
    }

    /** Returns 0 if it is not known. */
    int of(int node, long nowNs) {
        Heard heard = byNode.get(node);
        return heard == null || nowNs - heard.atNs > GOOD_FOR_NS ? 0 : heard.speed;
    }
}
