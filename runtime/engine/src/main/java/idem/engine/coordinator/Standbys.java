package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.StandbyAssignment;
import idem.engine.protocol.StandbyState;
import idem.engine.run.ExecutionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Knows which nodes have other nodes' shards in memory, in case those are lost. The hosts' reports tell a new leader. */
final class Standbys {
    /** Each choice looks at every shard, so those who ask are answered together. */
    private static final long GAP_NS_PER_SHARD = 250_000;

    /** Among hundreds of nodes, most shards keep asking in vain. Only a dedicated hub is answered sooner than this. */
    private static final long GAP_NS_PER_NODE = 10_000_000;

    private final Network network;
    private final Map<Integer, Standby> byShard = new HashMap<>();
    private final Set<Integer> wanted = new TreeSet<>();
    private long dueNs;
    private long namedNs;

    private record Standby(int node, StandbyState.Id offer) {}

    Standbys(Network network, long nowNs) {
        this.network = network;
        dueNs = nowNs;
        namedNs = nowNs;
    }

    void hear(int node, Report.Standbys report, ExecutionState execution) {
        wanted.addAll(report.wanted());
        for (StandbyState.Id offer : report.held()) {
            Standby known = byShard.get(offer.shard());
            if (isCurrent(offer, execution)
                    && (known == null || !isCurrent(known.offer, execution) || known.offer.number() < offer.number())) {
                byShard.put(offer.shard(), new Standby(node, offer));
            }
        }
    }

    /** Returns the successor of each shard that has one. */
    Map<Integer, Integer> successors(ExecutionState execution) {
        byShard.values().removeIf(standby -> !isCurrent(standby.offer, execution));
        Map<Integer, Integer> nodes = new TreeMap<>();
        byShard.forEach((shard, standby) -> nodes.put(shard, standby.node));
        return nodes;
    }

    /** Returns the shards to find successors for now. */
    Set<Integer> due(int[] dedicatedHubs, NodePool pool, long nowNs) {
        boolean mayWait = pool.isLarge()
                && nowNs - namedNs < GAP_NS_PER_NODE * pool.live().size()
                && IntStream.of(dedicatedHubs).noneMatch(wanted::contains);
        return nowNs - dueNs >= 0 && !mayWait ? wanted : Set.of();
    }

    /** A shard that gets no answer asks again. */
    void name(Map<Integer, Integer> nodesByShard, ExecutionState execution, long nowNs) {
        nodesByShard.forEach((shard, node) -> {
            var _ = expect(shard, node, execution);
            network.toHost(
                    execution.shards().get(shard).owner().node(),
                    new Direction.Successors(List.of(new StandbyAssignment(shard, node)), false).toPacket());
        });
        wanted.clear();
        namedNs = nowNs;
        dueNs = nowNs + GAP_NS_PER_SHARD * execution.shards().size();
    }

    /** Has nodes fetch the committed checkpoints of shards that are likely to be lost, unless they are their successors already. */
    void prepare(Map<Integer, Integer> nodesByShard, ExecutionState execution) {
        nodesByShard.forEach((shard, node) -> {
            Standby known = byShard.get(shard);
            if (known == null || known.node != node) {
                var offer = new StandbyState(
                        expect(shard, node, execution),
                        execution.epoch(),
                        StandbyState.Purpose.GUARD,
                        0,
                        execution.shards().get(shard).checkpoint(),
                        List.of());
                network.toHost(node, new Direction.Prefetch(offer).toPacket());
            }
        });
    }

    /** Takes a node to be a shard's successor, until some host reports otherwise. */
    private StandbyState.Id expect(int shard, int node, ExecutionState execution) {
        var id = new StandbyState.Id(
                shard, execution.shards().get(shard).owner().incarnation(), StandbyState.Id.BY_COORDINATOR);
        byShard.put(shard, new Standby(node, id));
        return id;
    }

    private static boolean isCurrent(StandbyState.Id offer, ExecutionState execution) {
        return execution.shards().get(offer.shard()).owner().incarnation() == offer.incarnation();
    }
}
