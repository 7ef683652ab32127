package idem.api.data;

import idem.api.Idem;

/** Reports how far one worker has got. Every stage counts alike, and a block that a later pass repeats counts once. */
final class Headway {
    private static final long STEPS_IN_STAGE = 1L << 40;

    private final Shape stage;
    private long reported;

    Headway(Shape stage) {
        this.stage = stage;
    }

    /** Returns what all the workers of a stage will have reported in the end. */
    static long totalOf(Shape stage) {
        return stage.blocks() * stepsInBlock(stage);
    }

    /** Hears that the worker's blocks before {@code block} are done, and so many of that one's {@code parts}. */
    void reach(int block, int done, int parts) {
        long each = stepsInBlock(stage);
        long steps = block / stage.workers() * each + (done == parts ? each : each / parts * done);
        if (steps > reported) {
            reported = steps;
            Idem.progress(steps, 0);
        }
    }

    private static long stepsInBlock(Shape stage) {
        return STEPS_IN_STAGE / Math.max(1, stage.blocks());
    }
}
