package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;
import idem.corpus.Scenario;
import idem.engine.frames.StackCheck;
import idem.engine.shard.Tuning;
import idem.examples.auction.Auction;
import idem.examples.rollup.Rollup;
import idem.examples.turnover.Turnover;
import idem.examples.turns.Arbiter;
import idem.examples.turns.Rally;
import idem.examples.turns.Ring;
import idem.verifier.FolderInput;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A look at the stack takes as long as tens of requests, and changes no result, so only a count can show one. These runs are
 * suspended at every poll and every wait, and so make any walk that a real one could.
 */
class StackWalksTest {
    /** Its {@code run} has the name of a method that the JDK calls, but in another class. */
    public static final class Namesake implements Program {
        public interface Job {
            void run();
        }

        @Override
        public void wire(Wiring wiring) {
            Scenario.Echo echo = wiring.create("echo", Scenario.Echo.class, Future::of);
            wiring.validate(() -> {});
            Job job = () -> {
                Optional.empty().ifPresentOrElse(_ -> {}, () -> {});
                var _ = steps(echo.echo(27).get());
            };
            wiring.create("job", Job.class, job).run();
        }
    }

    /** The call graph can't tell a send from a call, so it finds a way from the lambda to the receiver's wait. */
    public static final class SendsFromACallback implements Program {
        public interface Counter {
            Future<Integer> count(int from);
        }

        record Waiter(Scenario.Echo echo) implements Counter {
            @Override
            public Future<Integer> count(int from) {
                return Future.of(steps(echo.echo(from).get()));
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Scenario.Echo echo = wiring.create("echo", Scenario.Echo.class, Future::of);
            Counter counter = wiring.create("counter", Counter.class, new Waiter(echo));
            Scenario.Starter sender = () -> {
                for (Future<Integer> reply :
                        Stream.of(6, 27).map(counter::count).toList()) {
                    var _ = reply.get();
                }
            };
            wiring.create("sender", Scenario.Starter.class, sender).start();
        }
    }

    /** One helper serves a callback and a constructor, which have both returned when the request calls it. */
    public static final class SharesAHelper extends Scenario {
        static final class Built {
            final int counted;

            Built(int from) {
                counted = steps(from);
            }
        }

        @Override
        public Object compute() {
            return IntStream.of(6).map(StackWalksTest::steps).sum() + new Built(7).counted + steps(pause(27));
        }
    }

    /** Nothing but the stack can tell that the program called its own {@code IntSupplier}. */
    public static final class CallsItsOwnCallback extends Scenario {
        @Override
        public Object compute() {
            IntSupplier waiting = () -> pause(1) + pause(2) + steps(27);
            return waiting.getAsInt();
        }
    }

    static int steps(long from) {
        // With an int, it would be a counted loop, which polls in few of its turns.
        long steps = 0;
        for (long n = from; n != 1; steps++) {
            n = n % 2 == 0 ? n / 2 : 3 * n + 1;
        }
        return (int) steps;
    }

    static Stream<Workload> bundled() {
        return Stream.concat(
                Workload.examples().stream(),
                Stream.of(
                        Workload.sized(Auction.class, "bidders=6", "markets=2", "rounds=5", "odds=2"),
                        Workload.sized(Turnover.class, "shops=3", "sales=300", "customers=60"),
                        Workload.sized(Arbiter.class, "rounds=40"),
                        Workload.sized(Rally.class, "rounds=40"),
                        Workload.sized(Ring.class, "rounds=40"),
                        Workload.tangle(1),
                        Workload.braid(1),
                        new Workload(Rollup.class, new FolderInput(Path.of("src/test/inputs/rollup")), "")));
    }

    @ParameterizedTest
    @MethodSource("bundled")
    void aBundledProgramMakesNoNeedlessWalk(Workload workload) {
        assertThat(needlessWalks(workload)).isEqualTo(Walks.NONE);
    }

    @ParameterizedTest
    @ValueSource(classes = {Claims.EachOperation.class, Claims.Chain.class, Claims.HotJoin.class})
    void norDoParallelCollections(Class<? extends Program> program) {
        assertThat(needlessWalks(new Workload(program, new Claims(20).input(2, 1 << 20, 2, ".csv"), "")))
                .isEqualTo(Walks.NONE);
    }

    @ParameterizedTest
    @ValueSource(classes = {Namesake.class, SendsFromACallback.class, SharesAHelper.class})
    void aCallbackCostsNothingOnceItHasReturned(Class<? extends Program> program) {
        assertThat(needlessWalks(Workload.sized(program))).isEqualTo(Walks.NONE);
    }

    @Test
    void aCallbackThatTheProgramCallsItselfCostsOneWalkForEachCall() {
        assertThat(needlessWalks(Workload.sized(CallsItsOwnCallback.class)))
                .as("with round trips, the run's and its replay's")
                .isEqualTo(new Walks(1, 2));
    }

    /** Round trips rule out serving one request on top of another, so each program runs both ways. */
    private record Walks(long plain, long withRoundTrips) {
        static final Walks NONE = new Walks(0, 0);
    }

    private static Walks needlessWalks(Workload workload) {
        long before = needlessWalks();
        var everyPoll = Conditions.calm(3, 3, new Tuning(0, 1, 1 << 20, false));
        Subject subject = workload.subject();
        assertThat(subject.outcome().requests()).isPositive();
        assertThat(Simulation.run(subject, everyPoll, 1).violations()).isEmpty();
        long between = needlessWalks();
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
        return new Walks(between - before, needlessWalks() - between);
    }

    private static long needlessWalks() {
        return Objects.requireNonNull(StackCheck.counters().get(StackCheck.NEEDLESS_WALKS));
    }
}
