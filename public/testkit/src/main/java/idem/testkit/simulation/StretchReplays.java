package idem.testkit.simulation;

import idem.engine.plan.LoadedProgram;
import idem.engine.replay.Finding;
import idem.engine.replay.Replays;
import idem.engine.replay.Sample;
import idem.engine.replay.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Records far more of a run than spot checks do, and replays it all. Nothing errs in a simulation, so nothing may differ. */
final class StretchReplays {
    private static final long RENEWED_NS = 100 * Timeline.MS;
    private static final int MOST_SAMPLES = 40;

    private final Timeline timeline;
    private final List<Sample> samples = new ArrayList<>();

    StretchReplays(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Returns the sample that all nodes are to add to now. */
    Sample current() {
        if (samples.size() <= Math.min(timeline.nowNs() / RENEWED_NS, MOST_SAMPLES)) {
            // With a clock of its own, it ends some stretches within turns, and takes nothing from the schedule's dice.
            var ticks = new AtomicLong();
            samples.add(new Sample(
                    () -> ticks.addAndGet(2_000),
                    new Sample.Limits(Timeline.SECOND, Sample.STRETCH_NS, 500_000, List.of())));
        }
        return samples.getLast();
    }

    void judge(LoadedProgram program, Coverage coverage, Consumer<String> breach) {
        for (Sample sample : samples) {
            List<Stretch> stretches = Sample.decode(sample.take()).stream()
                    .flatMap(recorded -> recorded.stretches().stream())
                    .toList();
            for (Stretch stretch : stretches) {
                Finding finding = Replays.replay(stretch, program, () -> false);
                switch (finding.kind()) {
                    case SAME -> coverage.count("stretches replayed");
                    case UNKNOWN -> coverage.count("stretches not replayed: " + finding.how());
                    case DIFFERENT ->
                        breach.accept("a spot check would blame " + Replays.describe(stretch, program) + ": "
                                + finding.how());
                }
            }
        }
    }
}
