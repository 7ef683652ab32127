package idem.engine.futures;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The nodes that have asked a home for one large value. Those that ask after it was filled come one by one, so they form
 * a tree in order of arrival: the home serves the first few, and each of those the next few.
 */
final class SubscriberTree {
    private final List<Integer> inOrder = new ArrayList<>();
    private final Map<Integer, Long> servedNs = new HashMap<>();

    /** Notes that a node asks, and names the node that should serve it, unless the home should. */
    OptionalInt admit(int node, long nowNs) {
        // The tree has failed a node that asks again.
        if (servedNs.put(node, nowNs) != null) {
            return OptionalInt.empty();
        }
        int parent = inOrder.size() / Relay.LARGE_FAN_OUT - 1;
        inOrder.add(node);
        return parent < 0 ? OptionalInt.empty() : OptionalInt.of(inOrder.get(parent));
    }

    boolean wasServedSince(int node, long sinceNs) {
        Long atNs = servedNs.get(node);
        return atNs != null && atNs - sinceNs >= 0;
    }
}
