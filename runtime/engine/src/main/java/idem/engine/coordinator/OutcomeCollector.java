package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.ShardRecord;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gathers the shards' parts of the outcome. Every copy of a shard ends the same, so any copy's part will do. */
final class OutcomeCollector {
    /** All the parts together are megabytes, which a small leader can't take at once. */
    private static final int HOSTS_ASKED_AT_ONCE = 48;

    private static final long ASK_AGAIN_NS = 500_000_000;
    private static final long LONGEST_GAP_NS = 10_000_000_000L;

    private final Function<List<Integer>, Direction> question;
    private final BitSet parts = new BitSet();
    private final Map<Integer, int[]> idsByShard = new HashMap<>();
    private final Map<Integer, History> histories = new TreeMap<>();
    /** All else, which is cut short as each part is added, and so stays small. */
    private Outcome rest = new Outcome(List.of(), Children.NONE, Map.of(), List.of(), List.of());

    private final Map<Integer, Long> askedNs = new HashMap<>();

    private long firstAskedNs;
    private final SortedMap<Integer, byte[]> profiles = new TreeMap<>();

    /** How many parts it will have once half of those that were last awaited have come. */
    private int partsAtHalf = Integer.MAX_VALUE;

    /** Takes the {@code question} that asks a host for the parts of some of its shards. */
    OutcomeCollector(Function<List<Integer>, Direction> question) {
        this.question = question;
    }

    void hear(Report.Ended ended) {
        if (parts.get(ended.shard())) {
            return;
        }
        Outcome part = ended.part();
        for (int i = 0; i < ended.ids().length; i++) {
            histories.put(ended.ids()[i], part.histories().get(i));
        }
        Map<String, Long> requests = new HashMap<>(rest.requestsByMethod());
        part.requestsByMethod().forEach((method, count) -> requests.merge(method, count, Long::sum));
        rest = new Outcome(
                List.of(),
                rest.children().plus(part.children()),
                requests,
                Stream.concat(rest.failures().stream(), part.failures().stream())
                        .toList(),
                Stream.concat(rest.waits().stream(), part.waits().stream()).toList(),
                rest.thrown().plus(part.thrown()),
                rest.traces().plus(part.traces()));
        parts.set(ended.shard());
        if (ended.profiles().length > 0) {
            profiles.put(ended.shard(), ended.profiles());
        }
        idsByShard.put(ended.shard(), ended.ids());
    }

    /** Asks for the parts that are lacking, first from the hosts that have waited longest for their turn. */
    void ask(List<ShardRecord> shards, Network network, long nowNs) {
        Map<Integer, List<Integer>> lackingByNode = new TreeMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            if (!parts.get(shard)) {
                lackingByNode
                        .computeIfAbsent(shards.get(shard).owner().node(), _ -> new ArrayList<>())
                        .add(shard);
            }
        }
        firstAskedNs = askedNs.isEmpty() ? nowNs : firstAskedNs;
        // A part may be slow only because it is large, and each question brings another copy.
        long gapNs = Math.clamp((nowNs - firstAskedNs) / 4, ASK_AGAIN_NS, LONGEST_GAP_NS);
        ToLongFunction<Integer> waitedNs = node -> nowNs - askedNs.getOrDefault(node, nowNs - Long.MAX_VALUE);
        List<Integer> due = lackingByNode.keySet().stream()
                .filter(node -> waitedNs.applyAsLong(node) >= gapNs)
                .sorted(Comparator.comparingLong(waitedNs).reversed())
                .toList();
        int awaited = lackingByNode.size() - due.size();
        partsAtHalf = parts()
                + Math.ceilDiv(
                        (shards.size() - parts()) * Math.min(lackingByNode.size(), HOSTS_ASKED_AT_ONCE),
                        2 * Math.max(1, lackingByNode.size()));
        for (int node : due.subList(0, Math.clamp(HOSTS_ASKED_AT_ONCE - awaited, 0, due.size()))) {
            askedNs.put(node, nowNs);
            network.toHost(
                    node,
                    question.apply(lackingByNode.getOrDefault(node, List.of())).toPacket());
        }
    }

    /** Says whether so many parts have come that it should {@link #ask} further hosts, or has them all. */
    boolean isReadyForMore() {
        return parts() >= partsAtHalf;
    }

    int shardOf(int object) {
        return idsByShard.entrySet().stream()
                .filter(shard -> IntStream.of(shard.getValue()).anyMatch(id -> id == object))
                .findAny()
                .orElseThrow()
                .getKey();
    }

    int parts() {
        return parts.cardinality();
    }

    Map<Integer, History> histories() {
        return histories;
    }

    List<byte[]> profiles() {
        return List.copyOf(profiles.values());
    }

    Outcome outcome() {
        return new Outcome(
                List.copyOf(histories.values()),
                rest.children(),
                rest.requestsByMethod(),
                rest.failures(),
                rest.waits(),
                rest.thrown(),
                rest.traces());
    }
}
