package idem.testkit.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The verdicts of many schedules of one program.
 *
 * @param failures in the order of their seeds
 * @param coverage the sum over all schedules
 */
public record Campaign(List<Verdict> failures, Coverage coverage) {
    /** Runs the schedules whose seeds count up from {@code firstSeed}, {@code threads} at a time. */
    public static Campaign run(Subject subject, long firstSeed, int schedules, int threads) {
        return run(seed -> Simulation.run(subject, seed), firstSeed, schedules, threads);
    }

    /** Does the same with any simulator. */
    public static Campaign run(LongFunction<Verdict> schedule, long firstSeed, int schedules, int threads) {
        var coverage = new Coverage();
        // The common pool won't do: preparing a submission waits for it.
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<CompletableFuture<Verdict>> verdicts = LongStream.iterate(firstSeed, seed -> seed + 1)
                    .limit(schedules)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> schedule.apply(seed), pool))
                    .toList();
            verdicts.forEach(verdict -> verdict.join().coverage().counts().forEach(coverage::add));
            return new Campaign(
                    verdicts.stream()
                            .map(CompletableFuture::join)
                            .filter(verdict -> !verdict.passed())
                            .toList(),
                    coverage);
        }
    }

    /** Describes the first failure, ending with what {@code replay} says will run its seed again. */
    public String describeFailure(LongFunction<String> replay) {
        Verdict first = failures.getFirst();
        return failures.size() + " of the schedules broke a promise. The first has the seed " + first.seed() + ":\n"
                + first.violations().stream()
                        .map(violation -> "  " + violation + "\n")
                        .collect(Collectors.joining())
                + "To replay it: " + replay.apply(first.seed());
    }
}
