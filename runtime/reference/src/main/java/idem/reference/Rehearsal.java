package idem.reference;

import idem.api.Input;
import idem.api.Program;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.InputSums;
import idem.verifier.logs.LogLines;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;

/**
 * A run on the reference from a {@code main} method or a test, which is how a program is debugged.
 *
 * <pre>{@code
 * System.out.print(Rehearsal.of(Storms.class, Path.of("input")).text("losses.csv"));
 * }</pre>
 *
 * The program is checked and rewritten as for any run, and keeps its line numbers and the names of its variables. It
 * needs no JVM flags, and nothing has a time limit, so a debugger may hold any thread for as long as it likes. What it logs goes to
 * {@code System.err}.
 *
 * @param results by name
 */
public record Rehearsal(NavigableMap<String, byte[]> results, Outcome outcome) {
    private static final Duration NO_LIMIT = Duration.ofNanos(Long.MAX_VALUE);

    /** Runs a program that reads no input. */
    public static Rehearsal of(Class<? extends Program> program) {
        return of(program, MemoryInput.EMPTY);
    }

    /** Runs a program on the files in a folder, which must be as any {@code SHA256SUMS} among them says. */
    public static Rehearsal of(Class<? extends Program> program, Path input) {
        var files = new FolderInput(input);
        InputSums.of(files, _ -> false)
                .ifPresent(sums -> sums.check(file -> files.open(file).sha256()));
        return of(program, files);
    }

    /**
     * Runs a program until nothing can move. It throws what {@link Verifier#check} and {@link Reference#run} throw.
     * Objects that halt or are left waiting are reported in the {@linkplain #outcome outcome}.
     */
    public static Rehearsal of(Class<? extends Program> program, Input input) {
        CheckedProgram checked = Verifier.check(ProgramSource.ofClass(program), input, NO_LIMIT);
        NavigableMap<String, byte[]> results = new TreeMap<>();
        var lines = new LogLines((message, line) -> System.err.println(LogLines.format(message, line)));
        try {
            return new Rehearsal(
                    results, new Reference(checked).logging(lines::add).run(results::put));
        } finally {
            lines.finish();
        }
    }

    /**
     * Returns a result, read as UTF-8.
     *
     * @throws NoSuchElementException if it was not published, with any failures and waits that may be the reason
     */
    public String text(String name) {
        byte[] content = results.get(name);
        if (content == null) {
            throw new NoSuchElementException(name + " is not among the results " + results.keySet()
                    + (outcome.succeeded()
                            ? ""
                            : "; the run failed:\n" + String.join("\n", outcome.reportWithTraces())));
        }
        return new String(content, StandardCharsets.UTF_8);
    }
}
