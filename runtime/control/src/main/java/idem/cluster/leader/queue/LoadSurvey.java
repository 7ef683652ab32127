package idem.cluster.leader.queue;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Load;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Asks the live nodes for their load, again and again while runs are queued. Only the control thread may call it. */
final class LoadSurvey {
    private static final long LEAST_GAP_MS = 250;
    private static final long GAP_MS_PER_NODE = 2;

    private final Calls calls;
    private final Loop loop;
    private @Nullable Load load;
    private boolean asking;
    private long dueMs;

    /** Counts the times that it was told to forget, so that it can tell an answer that was on its way by then. */
    private long generation;

    LoadSurvey(Calls calls, Loop loop) {
        this.calls = calls;
        this.loop = loop;
    }

    /** Returns null if it is not known. It is not while a live node is silent, as one with a full heap may be. */
    @Nullable
    Load load() {
        return load;
    }

    void forget() {
        load = null;
        generation++;
    }

    void askIfDue(Roster roster, IntSupplier heapPercentOfInterest, long nowMs) {
        if (asking || nowMs < dueMs) {
            return;
        }
        List<NodeRecord> live =
                roster.disks().stream().filter(NodeRecord::isLive).toList();
        asking = true;
        dueMs = nowMs + Math.max(LEAST_GAP_MS, GAP_MS_PER_NODE * live.size());
        long askedIn = generation;
        var request = new Request.Weigh(heapPercentOfInterest.getAsInt());
        List<CompletableFuture<Load>> answers = live.stream()
                .map(node -> calls.send(node.address(), request, Timeouts.ANSWER)
                        .thenApply(reply -> ((Reply.Weighed) reply).load()))
                .toList();
        var _ = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync(
                        (_, silence) -> {
                            asking = false;
                            load = silence == null && askedIn == generation
                                    ? sum(
                                            live,
                                            answers.stream()
                                                    .map(CompletableFuture::resultNow)
                                                    .toList())
                                    : null;
                        },
                        loop);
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
