package idem.testkit.cluster;

import idem.testkit.simulation.Timeline;
import java.util.function.IntConsumer;

/**
 * A model of a new node's warm-up, which tells the leader how fast the node is. It must prepare its program before it can time
 * anything, so a very slow machine has no speed yet when the others' warm-ups are over.
 */
final class ModelWarmUp {
    /** No rehearsal begins later than this after the first. */
    static final long LENGTH_NS = 40 * Timeline.SECOND;

    private static final long PREPARATION_NS = 4 * Timeline.SECOND;
    private static final long REHEARSAL_NS = 2_500 * Timeline.MS;

    /** What a usual machine reports. Only the ratios between machines matter. */
    private static final int USUAL_SPEED = 4_000;

    private final Core core;
    private final IntConsumer report;
    private boolean over;

    ModelWarmUp(Core core, IntConsumer report) {
        this.core = core;
        this.report = report;
    }

    void start() {
        core.after(core.scaled(PREPARATION_NS), () -> rehearse(LENGTH_NS));
    }

    /** A run ends it for good. */
    void end() {
        over = true;
    }

    private void rehearse(long leftNs) {
        core.after(REHEARSAL_NS, () -> {
            if (!over && leftNs > 0) {
                report.accept((int) (USUAL_SPEED * REHEARSAL_NS / core.scaled(REHEARSAL_NS)));
                rehearse(leftNs - REHEARSAL_NS);
            }
        });
    }
}
