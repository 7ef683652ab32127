package idem.testkit.simulation;

import idem.engine.run.RunState;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks P3 by each object's history, whose hash covers every request that it served, in order. */
public record ExactlyOnce(Outcome expected) implements Checker {
    @Override
    public void stopped(RunState last, @Nullable Outcome outcome, Consumer<String> breach) {
        if (outcome == null) {
            return;
        }
        for (int id = 0; id < expected.histories().size(); id++) {
            History right = expected.histories().get(id);
            History actual = outcome.histories().get(id);
            if (actual.served() != right.served()) {
                breach.accept(right.name() + " served " + actual.served() + " requests, not " + right.served());
            } else if (actual.hash() != right.hash()) {
                breach.accept(right.name() + " served other requests than in the reference, or in another order");
            }
        }
        if (!outcome.children().equals(expected.children())) {
            breach.accept("the children's histories are " + outcome.children() + ", not " + expected.children());
        }
    }
}
