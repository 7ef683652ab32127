package idem.cluster.leader;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Holds each node's heartbeat until there is news for it, or until it is time to hear from it again. */
final class Heartbeats {
    static final long LEAST_HOLD_MS = 400;

    private static final long MOST_HOLD_MS = 1000;

    /** Between those bounds, the leader takes about this many heartbeats a second. */
    private static final int RATE = 600;

    /** News of nodes goes to every node, so a large cluster gets it in batches. News of runs never waits. */
    private static final int NODES_PER_MS = 5;

    private record Held(Request.Heartbeat heartbeat, CompletableFuture<Reply> reply, long dueMs) {}

    private final Leader leader;
    private final AwakeClock clock;
    private final SeatKeeper seats;
    private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::dueMs));
    /** Most nodes ask from the same version, so the search of the roster is shared. */
    private final Map<Long, List<NodeRecord>> changedSince = new HashMap<>();

    private Ledger ledger = Ledger.EMPTY;
    private Map<Long, BlobRef> plans = Map.of();
    private Map<Long, String> identities = Map.of();
    private int liveNodes;
    private long runsChangedAt;
    private long rosterChangedAt;
    private long pushedAt;
    private long pushedAtMs;

    Heartbeats(Leader leader, AwakeClock clock, SeatKeeper seats) {
        this.leader = leader;
        this.clock = clock;
        this.seats = seats;
    }

    static long holdMs(int nodes) {
        return Math.clamp(1000L * nodes / RATE, LEAST_HOLD_MS, MOST_HOLD_MS);
    }

    CompletableFuture<Reply> hold(Request.Heartbeat heartbeat) {
        if (!heartbeat.answered() || heartbeat.version() < pushedAt) {
            return CompletableFuture.completedFuture(view(heartbeat));
        }
        // A voter that hears nothing for long takes the leader for lost.
        long holdMs = heartbeat.heldSeats().isEmpty() ? holdMs(liveNodes) : LEAST_HOLD_MS;
        // News releases every heartbeat at once, and they should not go on arriving together.
        long jitterMs = ThreadLocalRandom.current().nextLong(1 + (holdMs - LEAST_HOLD_MS) / 3);
        Held waiting = new Held(heartbeat, new CompletableFuture<>(), clock.millis() + holdMs - jitterMs);
        held.add(waiting);
        return waiting.reply();
    }

    void tick(Ledger latest) {
        if (latest.version() != ledger.version()) {
            adopt(latest);
        }
        long nowMs = clock.millis();
        boolean push = runsChangedAt > pushedAt
                || (rosterChangedAt > pushedAt && nowMs - pushedAtMs >= held.size() / NODES_PER_MS);
        if (push) {
            pushedAt = ledger.version();
            pushedAtMs = nowMs;
        }
        while (!held.isEmpty() && (push || nowMs >= held.element().dueMs())) {
            Held due = held.remove();
            due.reply().complete(view(due.heartbeat()));
        }
    }

    void close() {
        held.forEach(waiting -> waiting.reply().complete(new Reply.Redirect(null)));
    }

    private void adopt(Ledger latest) {
        Map<Long, BlobRef> running = new HashMap<>();
        latest.running()
                .forEach(run -> running.put(run.id(), latest.locate(run.state().plan())));
        if (!running.keySet().equals(plans.keySet())) {
            runsChangedAt = latest.version();
        }
        liveNodes = (int)
                latest.roster().disks().stream().filter(NodeRecord::isLive).count();
        // While hundreds of nodes arrive, each can wait for the next heartbeat to be known.
        int known = holdMs(liveNodes) > LEAST_HOLD_MS ? ledger.roster().disks().size() : Integer.MAX_VALUE;
        if (latest.roster().changedSince(ledger.version()).stream().anyMatch(node -> node.disk() < known)) {
            rosterChangedAt = latest.version();
        }
        plans = running;
        identities = latest.running().stream().collect(Collectors.toMap(RunRecord::id, RunRecord::identity));
        ledger = latest;
        changedSince.clear();
    }

    private Reply view(Request.Heartbeat heartbeat) {
        return new Reply.View(
                leader,
                ledger.version(),
                changedSince.computeIfAbsent(heartbeat.version(), ledger.roster()::changedSince),
                seats.addresses(),
                plans,
                identities,
                ledger.lastRun(),
                seats.retired(heartbeat.heldSeats()));
    }
}
