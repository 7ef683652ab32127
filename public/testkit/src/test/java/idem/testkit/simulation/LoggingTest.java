package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.shard.Tuning;
import idem.reference.Reference;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.logs.LogLines;
import idem.verifier.logs.LogMessage;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.MessageFormatter;

/** Both executors give the same messages, with the same numbers, and no result depends on whether anybody keeps them. */
class LoggingTest {
    @Test
    void theStandardStreamsAndTheJdksLoggerAreLogged() {
        assertThat(linesOfBoth(Streams.class))
                .containsExactly(
                        "clerk #1: year 3 of 4.5",
                        "clerk #1: 1,234.50",
                        "clerk #1: a",
                        "clerk #1: b",
                        "clerk #1: java.lang.Object@1",
                        "clerk #1 stderr: careful",
                        "clerk #1: short",
                        "clerk #1 DEBUG rates: 1,000 of [1, 2]",
                        "clerk #1 TRACE rates: late",
                        "clerk #1 INFO rates: bad {pattern",
                        "clerk #1 WARNING rates: gave up",
                        "clerk #1 WARNING rates: java.lang.IllegalStateException: no rate",
                        "clerk #1 WARNING rates:   at Streams.fail(L)",
                        "clerk #1 WARNING rates:   at Streams.catchAndLog(L)",
                        "clerk #1 WARNING rates:   at Streams.lambda(L)",
                        "clerk #1 stderr: java.lang.IllegalStateException: no rate",
                        "clerk #1 stderr:   at Streams.fail(L)",
                        "clerk #1 stderr:   at Streams.catchAndLog(L)",
                        "clerk #1 stderr:   at Streams.lambda(L)",
                        "clerk #1: true");
    }

    @Test
    void slf4jFillsItsPatternsAsItDoesElsewhere() {
        List<String> lines = linesOfBoth(Facade.class);
        for (int i = 0; i < Facade.PATTERNS.size(); i++) {
            assertThat(lines.get(i))
                    .isEqualTo("clerk #1 INFO Facade: "
                            + MessageFormatter.arrayFormat(
                                            Facade.PATTERNS.get(i), new Object[] {1, new int[] {2, 3}, null})
                                    .getMessage());
        }
        assertThat(lines)
                .containsSubsequence(
                        "clerk #1 TRACE own: on: true",
                        "clerk #1 ERROR Facade: year 7",
                        "clerk #1 ERROR Facade: java.lang.ArithmeticException: odd",
                        "clerk #1 WARN Facade: book=2 fluent 5");
    }

    @Test
    void aReplayRepeatsMessagesUnderTheirOwnNumbers() {
        Subject subject = Workload.sized(Chatty.class).subject();
        Set<LogMessage> expected = new HashSet<>(onTheReference(Chatty.class));
        assertThat(expected).hasSize(4 * Chatty.YEARS);
        // The subject's reference had nobody to keep its messages.
        assertThat(subject.results().get("described.txt")).asString().isEqualTo(Integer.toString(Chatty.YEARS));
        long repeats = 0;
        for (int seed = 0; seed < 30; seed++) {
            List<LogMessage> logged = onTheEngine(subject, Conditions.draw(new Dice(seed)), seed);
            assertThat(new HashSet<>(logged)).as("seed %d", seed).isEqualTo(expected);
            repeats += logged.size() - expected.size();
        }
        assertThat(repeats).as("messages that were replayed").isPositive();
    }

    private static List<String> linesOfBoth(Class<? extends Program> program) {
        List<LogMessage> logged = onTheReference(program);
        var roundTrips = Conditions.calm(3, 3, new Tuning(0, 1, 1 << 20, true));
        assertThat(onTheEngine(Workload.sized(program).subject(), roundTrips, 1))
                .isEqualTo(logged);
        List<String> lines = new ArrayList<>();
        var joiner = new LogLines((message, line) -> lines.add(LogLines.format(message, line)
                .replace(LoggingTest.class.getName() + "$", "")
                .replaceAll("\\w+\\.java:\\d+", "L")
                .replaceAll("lambda\\$\\w+\\$\\d+", "lambda")));
        logged.forEach(joiner::add);
        joiner.finish();
        return lines;
    }

    private static List<LogMessage> onTheReference(Class<? extends Program> program) {
        List<LogMessage> logged = Collections.synchronizedList(new ArrayList<>());
        var reference = new Reference(Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY));
        assertThat(reference.logging(logged::add).run((_, _) -> {}).reportWithTraces())
                .isEmpty();
        return logged;
    }

    private static List<LogMessage> onTheEngine(Subject subject, Conditions conditions, long seed) {
        List<LogMessage> logged = new ArrayList<>();
        var simulation = new Simulation(subject, conditions, seed);
        simulation.cluster.layout.log = logged::add;
        assertThat(simulation.finish().violations()).as("seed %d", seed).isEmpty();
        return logged;
    }

    public interface Table {
        Future<Integer> rate(int year);
    }

    public interface Runner {
        void run();
    }

    public static final class Streams implements Program {
        private static final System.Logger LOG = System.getLogger("rates");
        private static final PrintStream OUT = System.out;
        private static final List<Integer> KNOWN = new ArrayList<>(List.of(1, 2));

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void wire(Wiring wiring) {
            Table table = wiring.create("table", Table.class, Future::of);
            PrintStream kept = System.err;
            wiring.create("clerk", Runner.class, () -> {
                        System.out.print("year ");
                        System.out.print(table.rate(3).get());
                        OUT.append(" of ").println(4.5);
                        System.out.printf(Locale.US, "%,.2f%n", 1234.5);
                        List.of("a", "b").forEach(System.out::println);
                        System.out.close();
                        System.out.println(new Object());
                        kept.println("careful");
                        IO.println("short");
                        LOG.log(Level.DEBUG, "{0} of {1}", 1000, KNOWN);
                        LOG.log(Level.TRACE, () -> "late");
                        LOG.log(Level.INFO, "bad {pattern", 1);
                        catchAndLog(table);
                        System.out.print(kept == System.err && LOG.isLoggable(Level.TRACE));
                    })
                    .run();
        }

        @SuppressWarnings("CatchAndPrintStackTrace")
        private static void catchAndLog(Table table) {
            try {
                fail(table.rate(1).get());
            } catch (IllegalStateException e) {
                LOG.log(Level.WARNING, "gave up", e);
                e.printStackTrace();
            }
        }

        private static void fail(int year) {
            if (year > 0) {
                throw new IllegalStateException("no rate");
            }
        }
    }

    public static final class Facade implements Program {
        static final List<String> PATTERNS = List.of("{} {} {} {}", "{}", "none", "\\{} {} \\\\{} {", "{{}}{}");
        private static final Logger LOG = LoggerFactory.getLogger(Facade.class);

        @Override
        public void wire(Wiring wiring) {
            Table table = wiring.create("table", Table.class, Future::of);
            Logger own = LoggerFactory.getLogger("own");
            wiring.create("clerk", Runner.class, () -> {
                        for (String pattern : PATTERNS) {
                            LOG.info(pattern, table.rate(1).get(), new int[] {2, 3}, null);
                        }
                        own.trace("on: {}", own.isTraceEnabled());
                        LOG.error("year {}", 7, new ArithmeticException("odd"));
                        LOG.atWarn().addKeyValue("book", 2).log("fluent {}", 5);
                    })
                    .run();
        }
    }

    public static final class Chatty implements Program {
        static final int YEARS = 200;
        private static final System.Logger LOG = System.getLogger("chatty");

        static final class Counted {
            int described;

            @Override
            public String toString() {
                return "described " + ++described;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("described.txt");
            Table table = wiring.create("table", Table.class, year -> {
                System.out.println("asked for " + year);
                return Idem.task(Chatty::sample, year);
            });
            wiring.create("clerk", Runner.class, () -> {
                        var counted = new Counted();
                        for (int year = 0; year < YEARS; year++) {
                            LOG.log(Level.TRACE, "{0}: {1}", table.rate(year).get(), counted);
                        }
                        results.publish("described.txt", Integer.toString(counted.described));
                    })
                    .run();
        }

        private static Integer sample(Integer year) {
            System.out.println("sampling " + year);
            int sum = 0;
            for (int draw = year; sum < 500; draw = draw * 31 + 7) {
                sum += 1 + (draw & 3);
            }
            System.out.println("sampled " + sum);
            return sum;
        }
    }
}
