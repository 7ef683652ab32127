package idem.bench;

import idem.bench.jobs.Answer;
import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Variant;
import idem.bench.jobs.Workload;
import idem.examples.catloss.CatLoss;
import idem.examples.catloss.EagerCatLoss;
import idem.examples.catloss.LanesCatLoss;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options that turn a workload into an input. */
final class JobOptions {
    @Option(names = "--seed", description = "Fixes the main job's input and the faults (default: a fresh one).")
    private long seed = ThreadLocalRandom.current().nextLong(2, 1_000_000_000);

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Change a row of settings.csv; may be repeated.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Option(names = "--every", paramLabel = "N", description = "Keep only every Nth of the main job's policies.")
    private int everyNth = 1;

    @Option(names = "--whole-hubs", description = "With --every, keep all the policies of the largest region and book.")
    private boolean wholeHubs;

    /**
     * Gains nothing: 133.1 s against 69.5 with tasks, in one run on 200 machines under faults (journal/earlier-figures.md). So
     * it is off. Turn it on to see what a model costs as users first write it. See journal/working-through-a-stall.md.
     */
    @Option(names = "--eager", description = "Run the main job as it is written without tasks.")
    private boolean eager;

    /**
     * Gains about a fifth: 56.4 s against 69.5, in one run on 200 machines under faults (journal/earlier-figures.md). It is
     * off since the published figures are for the scalar loop. Turn it on where sampling takes most of the time, and
     * the processor has wide vectors. See journal/vectors-without-a-width.md.
     */
    @Option(names = "--lanes", description = "Run the main job with its sampling in vectors; overrides --eager.")
    private boolean lanes;

    long seed() {
        return seed;
    }

    Job prepare(Workload workload, Path folder) throws IOException {
        Job job = workload.prepare(variant(), folder.resolve("input"));
        return (eager || lanes) && job.program() == CatLoss.class
                ? new Job(
                        lanes ? LanesCatLoss.class : EagerCatLoss.class, job.input(), job.busyObject(), job.publisher())
                : job;
    }

    Answer answer(Workload workload, Job job) throws IOException {
        return workload.answer(variant(), job, Answers.inUsersCache());
    }

    private Variant variant() {
        return new Variant(seed, changes, everyNth, wholeHubs);
    }
}
