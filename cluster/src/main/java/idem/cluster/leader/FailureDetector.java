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
    /** Counted from the last heartbeat, which may have come up to {@link Heartbeats#HOLD_MS} before the silence began. */
    static final long SILENCE_MS = 2200;

    private static final long UNSEATED_GRACE_MS = 600;

    private static final class Watch {
        long heardAtMs;
        boolean alive;

        Watch(long heardAtMs, boolean alive) {
            this.heardAtMs = heardAtMs;
            this.alive = alive;
        }
    }

    private final AwakeClock clock;
    private final Map<Integer, Watch> byNode = new HashMap<>();

    FailureDetector(AwakeClock clock) {
        this.clock = clock;
    }

    void heard(NodeRecord node) {
        Watch watch = watch(node);
        watch.heardAtMs = clock.millis();
        watch.alive = true;
    }

    /** The election that unseated the last leader has already waited for it, so it gets little more time. */
    void unseated(NodeRecord node) {
        watch(node).heardAtMs = clock.millis() - SILENCE_MS + UNSEATED_GRACE_MS;
    }

    void refused(NodeRecord node) {
        watch(node).alive = false;
    }

    /** Lists the entries that would bring the roster into line with what has been heard. */
    List<Entry> verdicts(Roster roster) {
        List<Entry> verdicts = new ArrayList<>();
        for (NodeRecord node : roster.disks()) {
            Watch watch = watch(node);
            watch.alive &= clock.millis() - watch.heardAtMs < SILENCE_MS;
            if (node.isLive() && !watch.alive) {
                verdicts.add(new Entry.Suspect(node.node()));
            } else if (node.standing() == Standing.SUSPECTED && watch.alive) {
                verdicts.add(new Entry.Revive(node.node()));
            }
        }
        return verdicts;
    }

    /** A node that this leader has not met keeps its recorded standing, and has the usual time to speak. */
    private Watch watch(NodeRecord node) {
        return byNode.computeIfAbsent(node.node(), _ -> new Watch(clock.millis(), node.isLive()));
    }
}
