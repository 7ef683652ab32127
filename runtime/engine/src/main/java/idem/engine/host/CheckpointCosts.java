package idem.engine.host;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** What checkpoints have cost one node, before replication. It is thread-safe. */
final class CheckpointCosts {
    private final LongAdder checkpoints = new LongAdder();
    private final LongAdder imageBytes = new LongAdder();
    private final LongAdder batchBytes = new LongAdder();
    private final LongAdder interims = new LongAdder();
    private final LongAdder interimBytes = new LongAdder();
    private final LongAdder snapshotNs = new LongAdder();
    private final LongAccumulator peakBacklogBytes = new LongAccumulator(Math::max, 0);

    void wrote(long image, long batches, long ns) {
        checkpoints.increment();
        imageBytes.add(image);
        batchBytes.add(batches);
        snapshotNs.add(ns);
    }

    void offered(long bytes, long ns) {
        interims.increment();
        interimBytes.add(bytes);
        snapshotNs.add(ns);
    }

    void held(long backlogBytes) {
        peakBacklogBytes.accumulate(backlogBytes);
    }

    Map<String, Long> addTo(Map<String, Long> others) {
        Map<String, Long> counters = new TreeMap<>(others);
        counters.put("checkpoints", checkpoints.sum());
        counters.put("checkpoint_image_bytes", imageBytes.sum());
        counters.put("checkpoint_batch_bytes", batchBytes.sum());
        counters.put("checkpoint_snapshot_ms", snapshotNs.sum() / 1_000_000);
        counters.put("interims", interims.sum());
        counters.put("interim_bytes", interimBytes.sum());
        counters.put("peak_backlog_bytes", peakBacklogBytes.get());
        return counters;
    }
}
