package idem.testkit.simulation;

import idem.engine.shard.Tuning;

/** Runs a program on the engine as one healthy node would, for tests that are about its code and not about faults. */
public final class Undisturbed {
    private Undisturbed() {}

    public static Verdict run(Subject subject) {
        return Simulation.run(subject, Conditions.calm(1, 1, new Tuning(4 * Timeline.MS, 1024, 1 << 24, false)), 1);
    }
}
