package idem.testkit.junit;

import idem.api.Input;
import idem.api.Program;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Subject;
import idem.verifier.OptimizingCompiler;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;

/** Checks a program, runs it on the reference and under many schedules of faults, and fails the test if any differs. */
public final class Simulator {
    private final long firstSeed;
    private final int schedules;

    Simulator(long firstSeed, int schedules) {
        if (schedules < 1) {
            throw new IllegalArgumentException("schedules must be at least 1, not " + schedules);
        }
        this.firstSeed = firstSeed;
        this.schedules = schedules;
    }

    /**
     * Returns the answer that all the runs gave. The test fails too if an object halts or is left waiting.
     *
     * @throws idem.verifier.refusal.RefusedException if the check refuses the program
     */
    public Answer run(Class<? extends Program> program, Input input) {
        Answer answer = runToAnyEnd(program, input);
        if (!answer.outcome().succeeded()) {
            throw new AssertionError(program.getSimpleName() + " failed, on the reference too:\n"
                    + String.join("\n", answer.outcome().reportWithTraces()));
        }
        return answer;
    }

    /** Does as {@link #run}, but leaves halts and deadlocks for the caller to find in the outcome. */
    public Answer runToAnyEnd(Class<? extends Program> program, Input input) {
        // The reference runs in this JVM, and must not confirm a mistake of its compiler's.
        OptimizingCompiler.turnOff();
        var subject = new Subject(() -> Verifier.check(ProgramSource.ofClass(program), input));
        Campaign campaign =
                Campaign.run(subject, firstSeed, schedules, Runtime.getRuntime().availableProcessors());
        if (!campaign.failures().isEmpty()) {
            throw new AssertionError(campaign.describeFailure(
                    seed -> "run this test with -D" + SimulatorExtension.SEED_PROPERTY + "=" + seed));
        }
        return new Answer(subject.results(), subject.outcome());
    }
}
