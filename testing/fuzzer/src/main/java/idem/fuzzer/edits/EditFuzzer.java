package idem.fuzzer.edits;

import idem.fuzzer.Fuzzer;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.LineOfEdits;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.Originals;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/fuzz-reuse}. */
@Command(
        name = "scripts/fuzz-reuse",
        description = "Edit random programs, reuse their runs under faults, and compare each with the reference."
                + " Exits with 1 if one differs.",
        showDefaultValues = true,
        sortOptions = false)
public final class EditFuzzer implements Callable<Integer> {
    static final String REUSES = "reuses";

    private static final int VERSIONS = 7;
    private static final int LINES = 4;
    private static final int REUSES_PER_LINE = 5;
    private static final int LINE_CHARS = 600;

    /** A model that has passed the check, with the reference's answer, and the place of the version that it is an edit of. */
    private record Version(Model model, Subject subject, int parent) {}

    @Option(names = "--seed", description = "The first program's seed.")
    private long firstSeed = 1;

    @Option(names = "--programs", description = "How many programs to edit. Each has 20 reuses.")
    private int programs = 1_000_000;

    @Option(names = "--seconds", description = "When to start no more programs.")
    private long seconds = 60;

    @Option(names = "--stop", description = "Stop at the first failure.")
    private boolean stops;

    @Option(names = "--keep", paramLabel = "DIR", description = "Write each version's source and input here.")
    private @Nullable Path keep;

    @Option(names = "--help", usageHelp = true, description = "Show this.")
    @SuppressWarnings("UnusedVariable") // Picocli reads it.
    private boolean help;

    private final PrintWriter out;
    private final Coverage coverage;
    private final ModelCompiler compiler = new ModelCompiler();

    private EditFuzzer(PrintWriter out, Coverage coverage) {
        this.out = out;
        this.coverage = coverage;
    }

    public static void main(String[] arguments) {
        System.exit(execute(new PrintWriter(System.out, true, System.out.charset()), new Coverage(), arguments));
    }

    static int execute(PrintWriter out, Coverage coverage, String... arguments) {
        return new CommandLine(new EditFuzzer(out, coverage)).execute(arguments);
    }

    @Override
    public Integer call() throws IOException {
        long endNs = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        int failed = 0;
        long seed = firstSeed;
        for (; seed < firstSeed + programs && System.nanoTime() - endNs < 0 && !(stops && failed > 0); seed++) {
            failed += fuzz(seed) ? 0 : 1;
        }
        coverage.counts().forEach((what, count) -> out.printf("%,12d  %s%n", count, what));
        out.println(
                coverage.of(REUSES) + " reuses of " + (seed - firstSeed) + " programs, of which " + failed + " failed");
        return failed == 0 ? 0 : 1;
    }

    /** Walks from version to version, mostly by one edit or its undoing, and says whether every run was right. */
    private boolean fuzz(long seed) throws IOException {
        var dice = new Dice(~seed);
        List<Version> versions = versionsOf(seed, dice);
        for (int lines = 0; lines < LINES; lines++) {
            var line = new LineOfEdits(dice.anyLong());
            List<Integer> walk = new ArrayList<>(List.of(dice.between(0, VERSIONS - 1)));
            while (true) {
                List<String> problems = problemsOf(line, versions.get(walk.getLast()));
                coverage.add(REUSES, walk.size() > 1 ? 1 : 0);
                if (!problems.isEmpty()) {
                    out.println("FAILED: scripts/fuzz-reuse --seed " + seed + " --programs 1");
                    walk.forEach(at -> out.println("    version " + at + ": " + versions.get(at).model.edits));
                    problems.forEach(text ->
                            out.println("    " + text.substring(0, Math.min(text.length(), LINE_CHARS))));
                    return false;
                } else if (walk.size() > REUSES_PER_LINE) {
                    break;
                }
                walk.add(next(walk, versions, dice));
            }
        }
        return true;
    }

    private static int next(List<Integer> walk, List<Version> versions, Dice dice) {
        int at = walk.getLast();
        List<Integer> near = new ArrayList<>();
        for (int other = 0; other < versions.size(); other++) {
            if (!walk.contains(other) && (versions.get(other).parent == at || versions.get(at).parent == other)) {
                near.add(other);
            }
        }
        return near.isEmpty() || dice.oneIn(8) ? dice.between(0, VERSIONS - 1) : dice.pick(near);
    }

    private List<Version> versionsOf(long seed, Dice dice) throws IOException {
        Map<String, Originals> compiled = new HashMap<>();
        List<Version> versions = new ArrayList<>();
        for (int at = 0; at < VERSIONS; at++) {
            int parent = at == 0 || !dice.oneIn(4) ? at - 1 : dice.between(0, at - 1);
            Model model = at == 0
                    ? new Model(seed, List.of())
                    : versions.get(parent).model.edited(dice);
            if (keep != null) {
                write(model, keep.resolve(seed + "-" + at));
            }
            Originals code = compiled.computeIfAbsent(model.source, compiler::compile);
            var subject = new Subject(() -> Verifier.check(ProgramSource.of(code), MemoryInput.ofText(model.input)));
            versions.add(new Version(model, subject, parent));
            coverage.count(subject.outcome().report().isEmpty() ? "versions that end well" : "versions with troubles");
        }
        return versions;
    }

    private List<String> problemsOf(LineOfEdits line, Version version) {
        try {
            Verdict verdict = line.run(version.subject);
            verdict.coverage().counts().forEach(coverage::add);
            return verdict.violations().stream().map(String::valueOf).toList();
        } catch (RuntimeException | Error thrown) {
            return Fuzzer.linesOf(thrown);
        }
    }

    private static void write(Model model, Path folder) throws IOException {
        Path input = Files.createDirectories(folder.resolve("input"));
        Files.writeString(folder.resolve("Main.java"), model.source);
        for (Map.Entry<String, String> file : model.input.entrySet()) {
            Files.writeString(input.resolve(file.getKey()), file.getValue());
        }
    }
}
