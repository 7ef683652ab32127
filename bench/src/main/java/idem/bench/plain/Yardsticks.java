package idem.bench.plain;

import idem.api.Input;
import idem.api.Program;
import idem.bench.jobs.Job;
import idem.examples.auction.Auction;
import idem.examples.scenarios.Scenarios;
import idem.examples.transpose.Transpose;
import idem.examples.turnover.Turnover;
import idem.examples.turns.Arbiter;
import idem.examples.turns.Rally;
import idem.examples.turns.Ring;
import idem.verifier.FolderInput;
import java.util.Map;
import java.util.function.Function;

/** The plain loop of each example that has one. */
public final class Yardsticks {
    private static final Map<Class<? extends Program>, Function<Input, Map<String, byte[]>>> LOOPS = Map.of(
            Transpose.class, ArrayLoops::transpose,
            Scenarios.class, ArrayLoops::scenarios,
            Turnover.class, TurnoverLoop::run,
            Rally.class, RoundLoops::rally,
            Ring.class, RoundLoops::ring,
            Arbiter.class, RoundLoops::arbiter,
            Auction.class, RoundLoops::auction);

    private Yardsticks() {}

    /** Returns the job's results by name. */
    public static Map<String, byte[]> run(Job job) {
        var loop = LOOPS.get(job.program());
        if (loop == null) {
            throw new IllegalArgumentException(job.name() + " has no plain loop; time its reference instead");
        }
        return loop.apply(new FolderInput(job.input()));
    }
}
