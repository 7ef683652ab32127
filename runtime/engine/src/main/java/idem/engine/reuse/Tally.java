package idem.engine.reuse;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Counts what one node has reused of a run's tasks, and what it has computed. A replay counts them again. It is thread-safe. */
public final class Tally {
    public static final String REUSED = "tasks_reused";
    public static final String COMPUTED = "tasks_computed";
    public static final String RECHECKED = "tasks_rechecked";
    public static final String REMEMBERED = "tasks_remembered";
    public static final String SPARED_MS = "tasks_spared_ms";

    final LongAdder reused = new LongAdder();
    final LongAdder computed = new LongAdder();
    final LongAdder rechecked = new LongAdder();
    final LongAdder remembered = new LongAdder();
    final LongAdder sparedNs = new LongAdder();

    /** Those that were rechecked are among the computed. */
    public Map<String, Long> counters() {
        return Map.of(
                REUSED, reused.sum(),
                COMPUTED, computed.sum(),
                RECHECKED, rechecked.sum(),
                REMEMBERED, remembered.sum(),
                SPARED_MS, sparedNs.sum() / 1_000_000);
    }
}
