package idem.corpus;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/**
 * A program of six objects that each compute a text and publish it. The reference has them all in one JVM and a cluster
 * does not, so whatever they share shows in the results.
 */
public abstract class Ensemble implements Program {
    private static final int MEMBERS = 6;

    protected Scenario.Echo echo = Future::of;

    /** Computes the result of the {@code member}th object, from 0. */
    public abstract Object compute(int member) throws Exception;

    /** Waits for another object, so that whatever the callers hold is suspended, and may be snapshotted. */
    protected final int pause(int value) {
        return echo.echo(value).get();
    }

    @Override
    public final void wire(Wiring wiring) {
        for (int i = 0; i < MEMBERS; i++) {
            echo = wiring.create("echo-" + i, Scenario.Echo.class, new Mirror());
            wiring.create("member-" + i, Scenario.Starter.class, new Member(this, i, wiring.publisher("result-" + i)))
                    .start();
        }
    }

    private static final class Mirror implements Scenario.Echo {
        @Override
        public Future<Integer> echo(int value) {
            return Future.of(value);
        }
    }

    private record Member(Ensemble ensemble, int number, Publisher results) implements Scenario.Starter {
        @Override
        public void start() {
            try {
                results.publish("result-" + number, String.valueOf(ensemble.compute(number)));
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
