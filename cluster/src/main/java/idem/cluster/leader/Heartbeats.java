package idem.cluster.leader;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Holds each node's heartbeat until there is news for it, or until it is time to hear from it again. */
final class Heartbeats {
    static final long HOLD_MS = 400;

    /** News of nodes goes to every node, so a large cluster gets it in batches. News of runs never waits. */
    private static final int NODES_PER_MS = 5;

    private record Held(Request.Heartbeat heartbeat, CompletableFuture<Reply> reply, long sinceMs) {}

    private final Leader leader;
    private final AwakeClock clock;
    private final SeatKeeper seats;
    private final Queue<Held> held = new ArrayDeque<>();
    /** Most nodes ask from the same version, so the search of the roster is shared. */
    private final Map<Long, List<NodeRecord>> changedSince = new HashMap<>();

    private Ledger ledger = Ledger.EMPTY;
    private Map<Long, BlobRef> plans = Map.of();
    private long runsChangedAt;
    private long rosterChangedAt;
    private long pushedAt;
    private long pushedAtMs;

    Heartbeats(Leader leader, AwakeClock clock, SeatKeeper seats) {
        this.leader = leader;
        this.clock = clock;
        this.seats = seats;
    }

    CompletableFuture<Reply> hold(Request.Heartbeat heartbeat) {
        if (!heartbeat.answered() || heartbeat.version() < pushedAt) {
            return CompletableFuture.completedFuture(view(heartbeat));
        }
        Held waiting = new Held(heartbeat, new CompletableFuture<>(), clock.millis());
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
        while (!held.isEmpty() && (push || nowMs - held.element().sinceMs() >= HOLD_MS)) {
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
        if (!latest.roster().changedSince(ledger.version()).isEmpty()) {
            rosterChangedAt = latest.version();
        }
        plans = running;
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
                ledger.runs().size(),
                seats.retired(heartbeat.heldSeats()));
    }
}
