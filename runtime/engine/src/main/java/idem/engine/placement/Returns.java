package idem.engine.placement;

import idem.engine.ports.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows which nodes have only just become live. After a cut, some of a node's paths take seconds more to carry anything. */
final class Returns {
    private static final long RECONNECTING_NS = 6_000_000_000L;

    private Map<Integer, Long> connectedNsByNode = new HashMap<>();
    private List<Member> live;
    private long latestNs;

    Returns(List<Member> live, long nowNs) {
        this.live = live;
        latestNs = nowNs;
        live.forEach(member -> connectedNsByNode.put(member.node(), nowNs));
    }

    void see(List<Member> members, long nowNs) {
        latestNs = nowNs;
        if (!members.equals(live)) {
            live = members;
            Map<Integer, Long> before = connectedNsByNode;
            connectedNsByNode = new HashMap<>();
            members.forEach(member ->
                    connectedNsByNode.put(member.node(), before.getOrDefault(member.node(), nowNs + RECONNECTING_NS)));
        }
    }

    boolean isReconnecting(int node) {
        return latestNs - connectedNsByNode.getOrDefault(node, latestNs) < 0;
    }
}
