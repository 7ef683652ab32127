package idem.testkit.simulation;

import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.verifier.outcome.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks P5: a run may fail only when its program is gone, and must say so. What it saved first is P1's to judge. */
record HonestStop(Storage storage) implements Checker {
    @Override
    public void stopped(RunState last, @Nullable Outcome outcome, Consumer<String> breach) {
        if (last.phase() == Phase.FAILED
                && !(storage.isProgramDestroyed() && last.error().startsWith("every copy of"))) {
            breach.accept("the run failed though it could have been recovered: " + last.error());
        }
    }
}
