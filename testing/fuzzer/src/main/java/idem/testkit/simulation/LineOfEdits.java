package idem.testkit.simulation;

import idem.engine.reuse.Tally;
import idem.engine.skipping.Taping;
import idem.testkit.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.List;

/** Simulated runs, each of which reuses those before it. This class of the fuzzer is in the simulator's package to reach its disks. */
public final class LineOfEdits {
    private static final int RECHECK_GAP = 5;

    /** It is enough for some tapes, and for the digests of others. */
    private static final long SCANT_BYTES = 64 << 10;

    private final Dice dice;
    private Caches caches;
    private int build;
    private boolean isFirst = true;

    public LineOfEdits(long seed) {
        dice = new Dice(seed);
        caches = new Caches(dice.anyLong());
        if (seed % 3 != 0) {
            caches = caches.skipping(seed % 8 == 0 ? dice.between(0, 1) * SCANT_BYTES : Taping.POOLED_BYTES);
        }
    }

    /** Runs under faults, on another cluster than the run before. Its caches may have been damaged or lost, and its build may be new. */
    public Verdict run(Subject subject) {
        boolean isNewBuild = !isFirst && dice.oneIn(16);
        List<String> troubles = new ArrayList<>();
        if (isNewBuild) {
            build++;
            troubles.add("reuses on a new build");
        }
        if (!isFirst) {
            // Most runs recheck nothing, so that a stale answer reaches their results.
            caches = caches.next(build == 0 ? "a build" : "build " + build, dice.oneIn(6) ? RECHECK_GAP : 0);
            if (dice.oneIn(4)) {
                caches = caches.spoilSome();
                troubles.add("reuses with damaged caches");
            } else if (dice.oneIn(16)) {
                caches = caches.change(_ -> new byte[0]);
                troubles.add("reuses with all caches lost");
            }
        }
        isFirst = false;
        Verdict verdict = Simulation.run(subject, Conditions.draw(dice), dice.anyLong(), caches);
        troubles.forEach(verdict.coverage()::count);
        caches.tally.counters().forEach(verdict.coverage()::add);

        // A simulated build computes as any other, so only the count can show a stale answer.
        long reused = verdict.coverage().of(Tally.REUSED);
        if (isNewBuild && reused > 0) {
            var stale = new Violation(Promise.P1, reused + " tasks of another build were reused");
            return new Verdict(verdict.seed(), List.of(stale), verdict.coverage(), verdict.trace());
        }
        return verdict;
    }
}
