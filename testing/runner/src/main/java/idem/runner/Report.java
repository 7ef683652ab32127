package idem.runner;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;

/** Prints a line as each class ends, and at the end the slowest classes, the failed tests and the counts. */
final class Report {
    private static final int SLOWEST = 10;
    private static final int LOG_LINES = 150;

    private final PrintStream out;
    private final int classes;
    private int ended;

    Report(PrintStream out, int classes) {
        this.out = out;
        this.classes = classes;
    }

    synchronized void ended(Result result) throws IOException {
        ended++;
        out.printf(
                "[%3d/%d] %-6s %4d s  %s%n",
                ended,
                classes,
                result.isFailure() ? "FAILED" : "ok",
                result.time().toSeconds(),
                result.test().name());
        if (result.isFailure()) {
            List<String> lines = new String(Files.readAllBytes(result.log()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            lines.stream().skip(Math.max(0, lines.size() - LOG_LINES)).forEach(line -> out.println("    " + line));
        }
    }

    /** Returns whether some tests ran and none failed. */
    synchronized boolean summarize(List<Result> results) {
        out.println("\nThe slowest classes:");
        results.stream()
                .sorted(Comparator.comparing(Result::time).reversed())
                .limit(SLOWEST)
                .forEach(result -> out.printf(
                        "  %4d s  %s%n",
                        result.time().toSeconds(), result.test().name()));
        List<Result> failed = results.stream().filter(Result::isFailure).toList();
        if (!failed.isEmpty()) {
            out.println("\nThe tests that failed:");
        }
        for (Result result : failed) {
            out.println("  " + result.test().name() + " (" + result.log() + ")");
            result.failures().forEach(failure -> out.println("    " + failure));
        }
        long passed = results.stream().mapToLong(Result::passed).sum();
        long skipped = results.stream().mapToLong(Result::skipped).sum();
        int failures =
                failed.stream().mapToInt(result -> result.failures().size()).sum();
        out.printf("%n%d passed, %d failed, %d skipped%n", passed, failures, skipped);
        return failures == 0 && passed + skipped > 0;
    }
}
