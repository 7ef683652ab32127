package idem.engine.coordinator;

import idem.engine.protocol.Census;
import idem.engine.protocol.Report;
import idem.engine.run.Course;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the coordinator has heard in the open epoch. Losing it costs one round of reports. */
final class OpenEpoch {
    private final Course course;
    private final Set<Integer> owners = new HashSet<>();
    private final Set<Integer> idle = new HashSet<>();
    private final Map<Integer, Report.Checkpoint> checkpoints = new TreeMap<>();
    private boolean crowded;

    OpenEpoch(Course course) {
        this.course = course;
        course.shards().forEach(shard -> owners.add(shard.owner().node()));
    }

    int number() {
        return course.epoch();
    }

    Set<Integer> owners() {
        return owners;
    }

    void hear(int node, Report.Status status) {
        if (status.epoch() != number() || !owners.contains(node)) {
            return;
        }
        if (status.idle()) {
            idle.add(node);
        } else {
            idle.remove(node);
        }
        crowded |= status.crowded();

        status.checkpoints().forEach(checkpoint -> checkpoints.put(checkpoint.shard(), checkpoint));
    }

    /** Says whether waiting for the usual time between checkpoints would only hold the run up. */
    boolean isUrgent() {
        return crowded || isIdle();
    }

    boolean isIdle() {
        return idle.size() == owners.size();
    }

    boolean isComplete() {
        return checkpoints.size() == course.shards().size();
    }

    List<Report.Checkpoint> checkpoints() {
        return new ArrayList<>(checkpoints.values());
    }

    Census census() {
        return checkpoints.values().stream().map(Report.Checkpoint::census).reduce(Census.NOTHING, Census::plus);
    }

    /** Returns the shares of their cores that the nodes' shards used. */
    DoubleSummaryStatistics busyShares(Map<Integer, Integer> coresByNode) {
        Map<Integer, Double> shares = new HashMap<>();
        for (Report.Checkpoint checkpoint : checkpoints.values()) {
            int node = course.shards().get(checkpoint.shard()).owner().node();
            shares.merge(node, checkpoint.usage().load() / coresByNode.getOrDefault(node, 1), Double::sum);
        }
        return shares.values().stream().mapToDouble(each -> each).summaryStatistics();
    }

    long[] heapBytesByShard() {
        return checkpoints.values().stream()
                .mapToLong(checkpoint -> checkpoint.usage().heapBytes())
                .toArray();
    }

    long longestSnapshotNs() {
        return checkpoints.values().stream()
                .mapToLong(checkpoint -> checkpoint.usage().snapshotNs())
                .max()
                .orElse(0);
    }

    /** Sums up the complete epoch, for the log. */
    String describe(DoubleSummaryStatistics busy) {
        long bytes = checkpoints.values().stream()
                .mapToLong(checkpoint -> checkpoint.layer().bytes())
                .sum();
        return String.format(
                Locale.ROOT,
                "epoch %d stored %d KiB, with snapshots of up to %d ms; nodes were busy %.2f to %.2f of the time, %.2f on"
                        + " average",
                number(),
                bytes >> 10,
                longestSnapshotNs() / 1_000_000,
                busy.getMin(),
                busy.getMax(),
                busy.getAverage());
    }
}
