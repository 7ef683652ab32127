package idem.fuzzer;

import idem.fuzzer.maze.Features;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code scripts/fuzz-programs}. */
@Command(
        name = "scripts/fuzz-programs",
        description =
                "Run random programs under faults, and compare them with the reference. Exits with 1 if one differs.",
        showDefaultValues = true,
        sortOptions = false)
public final class Fuzzer implements Callable<Integer> {
    private static final int SCHEDULES_TO_SHRINK = 20;
    private static final int LINE_CHARS = 1500;

    @Parameters(paramLabel = "MODE", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Mode> modes = List.copyOf(EnumSet.complementOf(EnumSet.of(Mode.PROCESSES)));

    @Option(names = "--seed", description = "The first program's seed.")
    private long firstSeed = 1;

    @Option(names = "--programs", description = "How many programs to run in each mode.")
    private int programs = 1_000_000;

    @Option(names = "--schedules", description = "How many schedules of faults to give each program.")
    private int schedules = 4;

    @Option(names = "--seconds", description = "When to start no more schedules in a mode.")
    private long seconds = 20;

    @Option(names = "--schedule", description = "The first schedule's seed, instead of 1,000 times the program's.")
    private @Nullable Long firstSchedule;

    @Option(names = "--rounds", description = "How long each program runs. With 0, its seed chooses.")
    private int rounds;

    @Option(names = "--off", description = "A bit for each feature to leave out, as numbered in Features.java.")
    private long off;

    @Option(names = "--give-up", description = "Seconds after which to abandon a schedule of slow or lossy.")
    private long giveUpSeconds = 20;

    @Option(names = "--shrink", description = "After a failure, leave out each feature that it does not need.")
    private boolean shrinks;

    @Option(names = "--help", usageHelp = true, description = "Show this.")
    @SuppressWarnings("UnusedVariable") // Picocli reads it.
    private boolean help;

    private final PrintWriter out;

    private Fuzzer(PrintWriter out) {
        this.out = out;
    }

    public static void main(String[] arguments) {
        System.exit(execute(new PrintWriter(System.out, true, System.out.charset()), arguments));
    }

    static int execute(PrintWriter out, String... arguments) {
        return new CommandLine(new Fuzzer(out))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments);
    }

    @Override
    public Integer call() throws InterruptedException {
        int failures = 0;
        for (Mode mode : modes) {
            failures += fuzz(mode);
        }
        return failures == 0 ? 0 : 1;
    }

    private int fuzz(Mode mode) throws InterruptedException {
        BooleanSupplier isOver = after(seconds);
        var coverage = new Coverage();
        int ran = 0;
        int failed = 0;
        for (long seed = firstSeed; seed < firstSeed + programs && !isOver.getAsBoolean(); seed++) {
            MazeSettings maze = mode.adapt(new MazeSettings(seed, off, rounds));
            Subject subject = maze.subject();
            out.printf(
                    "%s, maze %d: %,d requests, %,d objects, %d results%n",
                    mode,
                    seed,
                    subject.outcome().requests(),
                    subject.outcome().objects(),
                    subject.results().size());
            long first = firstSchedule == null ? 1000 * seed : firstSchedule;
            for (long schedule = first; schedule < first + schedules && !isOver.getAsBoolean(); schedule++) {
                List<String> problems = run(mode, maze, subject, schedule, coverage);
                ran++;
                if (!problems.isEmpty()) {
                    failed++;
                    out.println("FAILED: " + maze.replay(mode, schedule));
                    problems.forEach(line ->
                            out.println("    " + line.substring(0, Math.min(line.length(), LINE_CHARS))));
                    if (shrinks) {
                        shrink(mode, maze, schedule);
                    }
                    break;
                }
            }
        }
        coverage.counts().forEach((what, count) -> out.printf("%,12d  %s%n", count, what));
        out.println(mode + ": " + ran + " schedules, of which " + failed + " failed");
        return failed;
    }

    /** Returns what went wrong. */
    private List<String> run(Mode mode, MazeSettings maze, Subject subject, long schedule, Coverage coverage)
            throws InterruptedException {
        try {
            Verdict verdict = mode.run(maze, subject, schedule, after(giveUpSeconds));
            verdict.coverage().counts().forEach(coverage::add);
            return verdict.violations().stream().map(Fuzzer::briefly).toList();
        } catch (IOException | RuntimeException | Error thrown) {
            return linesOf(thrown);
        }
    }

    public static List<String> linesOf(Throwable thrown) {
        var trace = new StringWriter();
        thrown.printStackTrace(new PrintWriter(trace));
        return trace.toString().lines().toList();
    }

    /** Turns features off one by one, for as long as one of some nearby schedules still fails. */
    private void shrink(Mode mode, MazeSettings failing, long failingSchedule) throws InterruptedException {
        MazeSettings smallest = failing;
        long first = failingSchedule;
        for (int feature = 0; feature < Features.COUNT; feature++) {
            MazeSettings smaller = smallest.without(feature);
            Subject subject = smaller.subject();
            for (long schedule = first; schedule < first + SCHEDULES_TO_SHRINK; schedule++) {
                if (!run(mode, smaller, subject, schedule, new Coverage()).isEmpty()) {
                    smallest = smaller;
                    first = schedule;
                    out.println("  smaller: " + smaller.replay(mode, schedule));
                    break;
                }
            }
        }
    }

    /** Cuts two long lists down to what differs, unless that is only their order. */
    static String briefly(Violation violation) {
        String whole = violation.toString();
        String[] sides = whole.split("], but the reference's is \\[|]$", -1);
        int open = sides[0].indexOf('[');
        if (sides.length != 3 || open < 0) {
            return whole;
        }
        List<String> actual = List.of(sides[0].substring(open + 1).split(", ", -1));
        List<String> expected = List.of(sides[1].split(", ", -1));
        List<String> extra = without(actual, expected);
        List<String> missing = without(expected, actual);
        return Stream.of(extra, missing).allMatch(List::isEmpty)
                ? whole
                : sides[0].substring(0, open) + "different: only the engine has " + extra + ", and only the reference "
                        + missing;
    }

    private static List<String> without(List<String> items, List<String> others) {
        return items.stream().filter(item -> !others.contains(item)).toList();
    }

    private static BooleanSupplier after(long seconds) {
        long endNs = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        return () -> System.nanoTime() - endNs > 0;
    }
}
