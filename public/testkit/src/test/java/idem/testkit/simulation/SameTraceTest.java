package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.engine.shard.Tuning;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both executors say where an exception was thrown, however often the engine has suspended and restored its frames. */
class SameTraceTest {
    @Test
    void aThrowIsFollowedAcrossFuturesWithItsWholeStackAndCause() {
        assertThat(reportOfBoth(Years.class)).isEqualTo("""
                        portfolio halted in run at L: java.lang.IllegalStateException: no rate in year 31
                          in portfolio, request 1: run from the wiring
                            idem.api.RequestFailedException: java.lang.IllegalStateException: no rate in year 31
                              at Years.total(L)
                              at Years.lambda(L)
                          which came from contract, request 31: loss from portfolio
                            idem.api.RequestFailedException: java.lang.IllegalStateException: no rate in year 31
                              at Years.lambda(L)
                          which came from curve, request 31: loss from contract
                            java.lang.IllegalStateException: no rate in year 31
                              at Years.price(L)
                              at Years.lambda(L)
                            caused by java.lang.NumberFormatException: For input string: "n/a"
                              at java.lang.NumberFormatException.forInputString(L)
                              at java.lang.Integer.parseInt(L)
                              at java.lang.Integer.parseInt(L)
                              at Years.rate(L)
                              at Years.rate(L)
                              at Years.rate(L)
                              at Years.price(L)
                              ... and the same callers as above""");
    }

    @Test
    void aTaskIsFollowedThroughAForwardedFutureAndAWrapper() {
        assertThat(reportOfBoth(Wrapped.class))
                .containsSubsequence(
                        "in asker, request 1: run from the wiring",
                        "java.lang.IllegalStateException: while asking",
                        "caused by idem.api.RequestFailedException: java.lang.ArithmeticException: / by zero",
                        "which came from a task of broker, for its future 0",
                        "at Wrapped.divide(L)");
    }

    @Test
    void onlyTheTraceOfABadIndexHasItsNumbers() {
        assertThat(reportOfBoth(ShortTable.class).lines().filter(line -> line.contains("length")))
                .containsExactly("    java.lang.ArrayIndexOutOfBoundsException: Index 39 out of bounds for length 39");
    }

    @Test
    void aRequestThatWasSuspendedUnderOthersKeepsItsNumber() {
        assertThat(reportOfBoth(Nested.class))
                .contains(
                        "in desk, request 1: run from the wiring",
                        "at Nested$Desk.finish(L)\n      at Nested$Desk.run(L)");
    }

    @Test
    void onlyAFewStacksAreKeptAndAnotherRequestsIsNeverPassedOffAsItsOwn() {
        Outcome outcome = outcomeOfBoth(Tolerant.class);
        assertThat(outcome.traces().halts()).hasSize(5);
        assertThat(outcome.traces().thrown()).hasSize(1);
        assertThat(String.join("\n", outcome.traces().ofHalted(1)))
                .containsSubsequence(
                        "which came from curve, request 40: loss from portfolio",
                        "its own stack was not kept; this is that of curve, request 1: loss from portfolio");
    }

    @Test
    void anExceptionThatIsKeptAndThrownLaterHasTheCallersThatMadeIt() {
        Subject subject = Workload.sized(Deferring.class).subject();
        var simulation = new Simulation(subject, Conditions.calm(3, 3, new Tuning(0, 1, 1 << 20, true)), 1);
        assertThat(simulation.finish().violations()).isEmpty();
        assertThat(subject.outcome().reportWithTraces()).anyMatch(line -> line.contains("Deferring.review"));

        assertThat(simulation.outcome())
                .extracting(Outcome::reportWithTraces)
                .as("the callers of the kept exception")
                .isEqualTo(subject.outcome().reportWithTraces());
    }

    @Test
    void soHasOneThatALaterCallOfTheSameMethodThrowsWhetherItWasMadeOrCaught() {
        assertThat(reportOfBoth(Caching.class)).contains("Caching.first").doesNotContain("Caching.second");
    }

    @Test
    void noStackIsShownForARequestIfItMayHaveHadAnother() {
        assertThat(String.join("\n", outcomeOfBoth(TwoFaults.class).traces().ofHalted(1)))
                .contains("which came from curve, request 3", "its own stack was not kept")
                .doesNotContain("parseInt");
    }

    @Test
    void aProgramsOwnFillInStackTraceReturnsWhatItSays() {
        assertThat(reportOfBoth(Refilling.class)).contains("it gave null and 8");
    }

    @Test
    void takingATraceRunsNoneOfTheProgramsCode() {
        Subject subject = Workload.sized(Nosy.class).subject();
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
        assertThat(subject.results().get("asked.txt")).asString().isEqualTo("0");
        assertThat(subject.outcome()
                        .traces()
                        .thrown()
                        .getFirst()
                        .sections()
                        .getLast()
                        .heading())
                .endsWith("Curious: given");
    }

    private static String reportOfBoth(Class<? extends Program> program) {
        return String.join("\n", outcomeOfBoth(program).reportWithTraces())
                .replace(SameTraceTest.class.getName() + "$", "")
                .replaceAll("\\w+\\.java:\\d+", "L")
                .replaceAll("lambda\\$\\w+\\$\\d+", "lambda");
    }

    private static Outcome outcomeOfBoth(Class<? extends Program> program) {
        Subject subject = Workload.sized(program).subject();
        List<Simulation> simulations = new ArrayList<>();
        simulations.add(new Simulation(subject, Conditions.calm(3, 3, new Tuning(0, 1, 1 << 20, true)), 1));
        for (int seed = 0; seed < 6; seed++) {
            simulations.add(new Simulation(subject, Conditions.draw(new Dice(seed)), seed));
        }
        for (Simulation simulation : simulations) {
            assertThat(simulation.finish().violations()).isEmpty();
            assertThat(simulation.outcome())
                    .extracting(Outcome::traces)
                    .isEqualTo(subject.outcome().traces());
        }
        return subject.outcome();
    }

    public interface Loss {
        Future<Integer> loss(int year);
    }

    public interface Runner {
        void run();
    }

    public static final class Years implements Program {
        @Override
        public void wire(Wiring wiring) {
            Loss table = wiring.create("table", Loss.class, Future::of);
            Loss curve = wiring.create("curve", Loss.class, year -> Future.of(price(table, year)));
            Loss contract = wiring.create(
                    "contract",
                    Loss.class,
                    year -> Future.of(2 * curve.loss(year).get()));
            wiring.create("portfolio", Runner.class, () -> total(contract)).run();
        }

        private static void total(Loss contract) {
            for (int year = 1; year <= 40; year++) {
                contract.loss(year).get();
            }
        }

        /** It waits between the cause and the throw. */
        private static int price(Loss table, int year) {
            try {
                return rate(table, year, 2, 0.5, "n/a");
            } catch (NumberFormatException e) {
                throw new IllegalStateException(
                        "no rate in year " + table.loss(year).get(), e);
            }
        }

        private static int rate(Loss table, int year, int depth, double share, String gap) {
            if (depth > 0) {
                return (int) (share * rate(table, year, depth - 1, share, gap)) + gap.length();
            }
            return Integer.parseInt(table.loss(year).get() == 31 ? gap : "7");
        }
    }

    public static final class ShortTable implements Program {
        @Override
        public void wire(Wiring wiring) {
            int[] rates = new int[39];
            Loss table = wiring.create("table", Loss.class, Future::of);
            Loss curve = wiring.create(
                    "curve",
                    Loss.class,
                    year -> Future.of(rates[table.loss(year).get()]));
            wiring.create("portfolio", Runner.class, () -> Years.total(curve)).run();
        }
    }

    public static final class Wrapped implements Program {
        @Override
        public void wire(Wiring wiring) {
            Loss broker = wiring.create("broker", Loss.class, year -> Idem.task(Wrapped::divide, year));
            wiring.create("asker", Runner.class, () -> {
                        try {
                            broker.loss(100).get();
                        } catch (RequestFailedException e) {
                            throw new IllegalStateException("while asking", e);
                        }
                    })
                    .run();
        }

        private static Integer divide(Integer by) {
            int sum = 0;
            for (int left = by; left > -5; left--) {
                sum += 1000 / left;
            }
            return sum;
        }
    }

    public static final class Nested implements Program {
        public interface Counter {
            void run();

            void add();
        }

        static final class Desk implements Counter, Selective {
            private final Sender clerk;

            Desk(Sender clerk) {
                this.clerk = clerk;
            }

            @Override
            public Sender nextSender() {
                return clerk;
            }

            @Override
            public void run() {
                finish();
            }

            @Override
            public void add() {}

            private void finish() {
                Idem.serve(clerk);
                Idem.serve(clerk);
                throw new IllegalStateException("too late");
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Runner clerk = wiring.declare("clerk", Runner.class);
            Counter desk = wiring.create("desk", Counter.class, new Desk(wiring.sender(clerk)));
            wiring.define(clerk, () -> {
                desk.add();
                desk.add();
            });
            desk.run();
            clerk.run();
        }
    }

    public static final class Tolerant implements Program {
        @Override
        public void wire(Wiring wiring) {
            Loss curve = wiring.create("curve", Loss.class, Tolerant::refuse);
            wiring.create("portfolio", Runner.class, () -> {
                        for (int year = 1; year < 40; year++) {
                            var _ = curve.loss(year);
                            Idem.spawn(Runner.class, (Integer y) -> () -> refuse(y), year)
                                    .run();
                        }
                        curve.loss(40).get();
                    })
                    .run();
        }

        @SuppressWarnings("DoNotCallSuggester")
        private static Future<Integer> refuse(int year) {
            throw new IllegalArgumentException("year " + year);
        }
    }

    public static final class Deferring implements Program {
        @Override
        public void wire(Wiring wiring) {
            Loss table = wiring.create("table", Loss.class, Future::of);
            wiring.create("portfolio", Runner.class, () -> {
                        throw review(table);
                    })
                    .run();
        }

        private static IllegalStateException review(Loss table) {
            return objection(table);
        }

        private static IllegalStateException objection(Loss table) {
            int year = table.loss(31).get();
            return new IllegalStateException("no rate in year " + year);
        }
    }

    public static final class Caching implements Program {
        static final class Gap extends RuntimeException {
            Gap(long year, Throwable cause) {
                super("no rate in year " + year, cause);
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Loss table = wiring.create("table", Loss.class, Future::of);
            wiring.create("portfolio", Runner.class, () -> {
                        List<RuntimeException> kept = new ArrayList<>();
                        first(table, kept);
                        second(table, kept);
                    })
                    .run();
        }

        private static void first(Loss table, List<RuntimeException> kept) {
            lookUp(table, kept);
        }

        private static void second(Loss table, List<RuntimeException> kept) {
            lookUp(table, kept);
        }

        private static void lookUp(Loss table, List<RuntimeException> kept) {
            int year = table.loss(31).get();
            if (!kept.isEmpty()) {
                throw kept.getFirst();
            }
            try {
                var _ = Integer.parseInt("n/a" + year);
            } catch (NumberFormatException e) {
                kept.add(new Gap(table.loss(year).get(), e));
            }
        }
    }

    public static final class Refilling implements Program {
        static final class Cheap extends RuntimeException {
            @Override
            @SuppressWarnings("NullAway") // Programs do this, to spare the stack.
            public synchronized Throwable fillInStackTrace() {
                return null;
            }

            long fillInStackTrace(int depth) {
                return 2L * depth;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Loss table = wiring.create("table", Loss.class, Future::of);
            wiring.create("portfolio", Runner.class, () -> {
                        int depth = table.loss(4).get();
                        var cheap = new Cheap();
                        throw new IllegalStateException(
                                "it gave " + cheap.fillInStackTrace() + " and " + cheap.fillInStackTrace(depth));
                    })
                    .run();
        }
    }

    public static final class TwoFaults implements Program {
        @Override
        public void wire(Wiring wiring) {
            Loss curve = wiring.create(
                    "curve",
                    Loss.class,
                    year -> year == 1 ? Future.of(Integer.parseInt("n/a")) : Tolerant.refuse(year));
            wiring.create("portfolio", Runner.class, () -> {
                        var _ = curve.loss(1);
                        var _ = curve.loss(2);
                        curve.loss(3).get();
                    })
                    .run();
        }
    }

    public static final class Nosy implements Program {
        static final class Curious extends RuntimeException {
            private final int[] asked;

            Curious(int[] asked) {
                super("given");
                this.asked = asked;
            }

            @Override
            public String getMessage() {
                return "asked " + ++asked[0];
            }

            @Override
            public synchronized Throwable getCause() {
                return this;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            int[] asked = {0};
            Publisher results = wiring.publisher("asked.txt");
            Loss curve = wiring.create("curve", Loss.class, year -> {
                if (year == 1) {
                    throw new IllegalStateException("outer", new Curious(asked));
                }
                results.publish("asked.txt", Integer.toString(asked[0]));
                return Future.of(0);
            });
            var _ = curve.loss(1);
            var _ = curve.loss(2);
        }
    }
}
