package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spreaders turn one request into many, which carry a future that their sinks wait for. */
class RunAheadTest {
    private static final int SPREADERS = 20;
    private static final int REQUESTS_EACH = 2_000;
    private static final int ROUNDS = 40;

    @Test
    void mostSpreadersWaitUntilTheirSinksCanGoOn() {
        Script script = inOneShard(SlowFuture.class);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().results().stream().map(SavedResult::name).takeWhile(name -> !name.equals("filled")))
                .hasSizeBetween(1, SPREADERS / 4);
    }

    @Test
    void aFutureThatNeedsEverySpreaderDelaysOnlyAFewRounds() {
        Script script = inOneShard(DependentFutures.class);
        script.runUntilSaved(1);

        assertThat(script.cluster.timeline.nowNs()).isLessThan(ROUNDS / 4 * SECOND);
        assertThat(script.finish().violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {SlowFuture.class, DependentFutures.class})
    void faultsChangeNothing(Class<? extends Program> program) {
        assertThat(Campaign.run(Workload.sized(program).subject(), 0, 12, 2).failures())
                .isEmpty();
    }

    /** Only on a clock as quick as a real one is spreading cheap for its size. */
    private static Script inOneShard(Class<? extends Program> program) {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        return new Script(Workload.sized(program), new Conditions(1, 1, settings, 20, MS, MS, MS, SECOND, 0, 0));
    }

    public interface Spreader {
        void spread(int requests, Future<Long> factor);

        Future<Long> count();
    }

    public interface Sink {
        void take(int number, Future<Long> factor);
    }

    public interface Source {
        void round(int number);

        Future<Long> factor();
    }

    /** The future takes several turns, and needs no spreader. */
    public static final class SlowFuture implements Program {
        public interface Oracle {
            Future<Long> factor();
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("filled");
            var clock = wiring.create("clock", TasksTest.Paced.Clock.class, Future::of);
            Oracle oracle = wiring.create("oracle", Oracle.class, () -> {
                long sum = 0;
                for (int trip = 0; trip < 10; trip++) {
                    sum += clock.tick(trip).get();
                }
                results.publish("filled", "");
                return Future.of(sum);
            });
            List<Spreader> spreaders = Spray.create(wiring, SPREADERS, true);
            wiring.create("source", Floods.Source.class, () -> {
                        Future<Long> factor = oracle.factor();
                        spreaders.forEach(spreader -> spreader.spread(REQUESTS_EACH, factor));
                    })
                    .start();
        }
    }

    /** Each round's future is filled only once every spreader has spread it. */
    public static final class DependentFutures implements Program {
        @Override
        public void wire(Wiring wiring) {
            var source = new Rounds(Spray.create(wiring, SPREADERS / 3, false), wiring.publisher("done"));
            wiring.create("source", Source.class, source).round(0);
        }
    }

    private record Rounds(List<Spreader> spreaders, Publisher results) implements Source {
        @Override
        public void round(int number) {
            if (number == ROUNDS) {
                results.publish("done", "");
                return;
            }
            Future<Long> factor = Idem.self(Source.class).factor();
            spreaders.forEach(spreader -> spreader.spread(REQUESTS_EACH, factor));
            Idem.self(Source.class).round(number + 1);
        }

        @Override
        public Future<Long> factor() {
            long sum = 0;
            for (Spreader spreader : spreaders) {
                sum += spreader.count().get();
            }
            return Future.of(sum);
        }
    }

    private record Spray(String name, Sink sink, List<Publisher> witnesses) implements Spreader {
        static List<Spreader> create(Wiring wiring, int count, boolean publishes) {
            List<Spreader> spreaders = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                String name = "spreader-" + i;
                Sink sink = wiring.create("sink-" + i, Sink.class, new Total());
                List<Publisher> witnesses = publishes ? List.of(wiring.publisher(name)) : List.of();
                spreaders.add(wiring.create(name, Spreader.class, new Spray(name, sink, witnesses)));
            }
            return spreaders;
        }

        @Override
        public void spread(int requests, Future<Long> factor) {
            for (int number = 0; number < requests; number++) {
                sink.take(number, factor);
            }
            for (Publisher witness : witnesses) {
                witness.publish(name, "");
            }
        }

        @Override
        public Future<Long> count() {
            return Future.of(1L);
        }
    }

    private static final class Total implements Sink {
        private long sum;

        @Override
        public void take(int number, Future<Long> factor) {
            sum = 31 * sum + number * factor.get();
        }
    }
}
