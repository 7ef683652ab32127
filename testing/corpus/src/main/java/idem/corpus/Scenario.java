package idem.corpus;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** A program of two objects: one computes a text and publishes it, and the other gives it something to wait for. */
public abstract class Scenario implements Program {
    /** The name of the one result. */
    public static final String RESULT = "result.txt";

    public interface Echo {
        Future<Integer> echo(int value);
    }

    public interface Starter {
        void start();
    }

    protected Echo echo = Future::of;

    /** Computes the result. Called on a class that was never wired, this is plain Java. */
    public abstract Object compute() throws Exception;

    /** Waits for the other object, so that whatever the callers hold is suspended, and may be snapshotted. */
    protected final int pause(int value) {
        return echo.echo(value).get();
    }

    @Override
    public final void wire(Wiring wiring) {
        echo = wiring.create("echo", Echo.class, new Mirror());
        wiring.create("scenario", Starter.class, new Reporter(this, wiring.publisher(RESULT)))
                .start();
    }

    private static final class Mirror implements Echo {
        @Override
        public Future<Integer> echo(int value) {
            return Future.of(value);
        }
    }

    private record Reporter(Scenario scenario, Publisher results) implements Starter {
        @Override
        public void start() {
            try {
                results.publish(RESULT, String.valueOf(scenario.compute()));
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
