package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges who is alive from heartbeats and refused connections. A wrong verdict costs time, and is soon reversed. */
final class FailureDetector {
    /** In a small, healthy cluster. It counts from the last heartbeat, which the leader may have held for a while. */
    static final long SILENCE_MS = Heartbeats.LEAST_HOLD_MS + Patience.USUAL_MS;

    private static final long UNSEATED_GRACE_MS = 600;

    private static final class Watch {
        long heardAtMs;
        long gapMs;
        long deadlineMs = Long.MAX_VALUE;
        boolean alive;

        Watch(long heardAtMs, boolean alive) {
            this.heardAtMs = heardAtMs;
            this.alive = alive;
        }
    }

    private final AwakeClock clock;
    private final Patience patience = new Patience();
    private final Map<Integer, Watch> byNode = new HashMap<>();

    FailureDetector(AwakeClock clock) {
        this.clock = clock;
    }

    void heard(NodeRecord node) {
        Watch watch = watch(node);
        // A node that returns from a pause or a cut says nothing about the load.
        watch.gapMs = watch.alive ? clock.millis() - watch.heardAtMs : 0;
        watch.heardAtMs = clock.millis();
        watch.deadlineMs = Long.MAX_VALUE;
        watch.alive = true;
    }

    /** Takes a sign of life that falls short of a heartbeat. It puts off a suspicion, but does not undo one. */
    void stirred(NodeRecord node) {
        if (watch(node).alive) {
            heard(node);
        }
    }

    /** The election that unseated the last leader has already waited for it, so it gets little more time. */
    void unseated(NodeRecord node) {
        watch(node).deadlineMs = clock.millis() + UNSEATED_GRACE_MS;
    }

    void refused(NodeRecord node) {
        watch(node).alive = false;
    }

    /** Lists the entries that would bring the roster into line with what has been heard. */
    List<Entry> verdicts(Roster roster) {
        judge(roster.disks().stream()
                .filter(node -> !node.standing().isRetired())
                .map(this::watch)
                .filter(watch -> watch.alive)
                .toList());
        List<Integer> silent = new ArrayList<>();
        List<Integer> returned = new ArrayList<>();
        for (NodeRecord node : roster.disks()) {
            if (node.isLive() && !watch(node).alive) {
                silent.add(node.node());
            } else if (node.standing() == Standing.SUSPECTED && watch(node).alive) {
                returned.add(node.node());
            }
        }
        List<Entry> verdicts = new ArrayList<>();
        if (!silent.isEmpty()) {
            verdicts.add(new Entry.Suspect(silent));
        }
        if (!returned.isEmpty()) {
            verdicts.add(new Entry.Revive(returned));
        }
        return verdicts;
    }

    private void judge(List<Watch> alive) {
        long nowMs = clock.millis();
        long holdMs = Heartbeats.holdMs(alive.size());
        long allowedMs = patience.review(
                alive.stream().mapToLong(watch -> watch.gapMs - holdMs).toArray(),
                alive.stream()
                        .mapToLong(watch -> nowMs - watch.heardAtMs - holdMs)
                        .toArray(),
                nowMs);
        // Nodes that were cut off together were last heard up to a hold apart, and one recovery should serve for all.
        if (!silentFor(holdMs + allowedMs, alive).isEmpty()) {
            silentFor(allowedMs, alive).forEach(watch -> watch.alive = false);
        }
        alive.forEach(watch -> watch.alive &= nowMs < watch.deadlineMs);
    }

    private List<Watch> silentFor(long millis, List<Watch> watches) {
        long beforeMs = clock.millis() - millis;
        return watches.stream().filter(watch -> watch.heardAtMs <= beforeMs).toList();
    }

    /** A node that this leader has not met keeps its recorded standing, and counts as just heard. */
    private Watch watch(NodeRecord node) {
        return byNode.computeIfAbsent(node.node(), _ -> new Watch(clock.millis(), node.isLive()));
    }
}
