package idem.cluster.leader.queue;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Load;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Asks the live nodes for their load, again and again while runs are queued. Only the control thread may call it. */
final class LoadPoller {
    private static final long LEAST_GAP_MS = 250;
    private static final long GAP_MS_PER_NODE = 2;

    /** So few can be asked again at once, for a run that has just come. */
    private static final int FEW_NODES = 32;

    private final Calls calls;
    private final Loop loop;
    private final Map<NodeRecord, Load> answers = new LinkedHashMap<>();
    private List<NodeRecord> asked = List.of();
    private @Nullable Load load;
    private @Nullable Load roughLoad;
    private boolean asking;
    private long dueMs;

    /** Counts its rounds and the times that it was told to forget, so that it can tell an answer that was on its way by then. */
    private long generation;

    LoadPoller(Calls calls, Loop loop) {
        this.calls = calls;
        this.loop = loop;
    }

    /** Returns null if it is not known. It is not while a live node is silent, as one with a full heap may be. */
    @Nullable
    Load load() {
        return load;
    }

    /** Returns the load of the nodes that have answered, or null unless those are most of them. */
    @Nullable
    Load roughLoad() {
        return roughLoad;
    }

    void forget() {
        load = null;
        roughLoad = null;
        asking = false;
        dueMs = asked.size() <= FEW_NODES ? 0 : dueMs;
        generation++;
    }

    void askIfDue(Roster roster, IntSupplier heapPercentOfInterest, long nowMs) {
        if (asking || nowMs < dueMs) {
            return;
        }
        asked = roster.disks().stream()
                .filter(node -> node.isLive() && node.computes())
                .toList();
        answers.clear();
        asking = true;
        dueMs = nowMs + Math.max(LEAST_GAP_MS, GAP_MS_PER_NODE * asked.size());
        long round = ++generation;
        var request = new Request.Weigh(heapPercentOfInterest.getAsInt());
        CompletableFuture<?>[] replies = asked.stream()
                .map(node -> calls.send(node.address(), request, Timeouts.ANSWER)
                        .thenAcceptAsync(reply -> hear(round, node, ((Reply.Weighed) reply).load()), loop))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(replies)
                .whenCompleteAsync(
                        (_, silence) -> {
                            if (round == generation) {
                                asking = false;
                                load = silence == null ? sumOfAnswers() : null;
                                roughLoad = 2 * answers.size() > asked.size() ? sumOfAnswers() : null;
                            }
                        },
                        loop);
    }

    private void hear(long round, NodeRecord node, Load answer) {
        if (round == generation) {
            answers.put(node, answer);
            if (roughLoad == null && answers.size() == asked.size() / 2 + 1) {
                roughLoad = sumOfAnswers();
            }
        }
    }

    private Load sumOfAnswers() {
        return sum(List.copyOf(answers.keySet()), List.copyOf(answers.values()));
    }

    /** The nodes for twins and the others can't take each other's work, so the busier kind counts. */
    static Load sum(List<NodeRecord> nodes, List<Load> loads) {
        return new Load(
                loads.stream().mapToInt(Load::heapPercent).max().orElse(0),
                Math.max(busyPercent(nodes, loads, false), busyPercent(nodes, loads, true)));
    }

    private static int busyPercent(List<NodeRecord> nodes, List<Load> loads, boolean ofTwins) {
        long busy = 0;
        long cores = 0;
        for (int i = 0; i < nodes.size(); i++) {
            if (nodes.get(i).who().twin() == ofTwins) {
                busy += (long) loads.get(i).busyPercent() * nodes.get(i).who().cores();
                cores += nodes.get(i).who().cores();
            }
        }
        return (int) (busy / Math.max(1, cores));
    }
}
