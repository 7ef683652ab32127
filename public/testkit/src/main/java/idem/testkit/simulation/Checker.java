package idem.testkit.simulation;

import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.verifier.outcome.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds a run to one promise. It reports each breach to the consumer that it is given. */
public interface Checker {
    /** Looks at the state that clients see, just after {@code command} was committed. */
    default void committed(RunState before, @Nullable RunCommand command, RunState after, Consumer<String> breach) {}

    /** Looks at a run that has stopped. It has an {@code outcome} if it finished. */
    default void stopped(RunState last, @Nullable Outcome outcome, Consumer<String> breach) {}
}
