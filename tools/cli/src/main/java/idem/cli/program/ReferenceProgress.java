package idem.cli.program;

import idem.cli.report.ProgressLine;
import idem.cli.report.Units;
import idem.reference.Reference;
import idem.verifier.outcome.Outcome;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;

/** Shows how far the reference has got. */
public final class ReferenceProgress {
    private ReferenceProgress() {}

    /** Runs the reference. It should publish {@code expected} results, which is 0 if nobody knows how many. */
    public static Outcome run(Reference reference, Reference.PieceSink sink, int expected, PrintWriter err) {
        var published = new AtomicInteger();
        String of = expected == 0 ? "" : " of " + expected;
        try (var _ = new ProgressLine(err, () -> served(reference) + ", results: " + published.get() + of)) {
            return reference.runInPieces((name, piece, isLast) -> {
                published.addAndGet(isLast ? 1 : 0);
                sink.accept(name, piece, isLast);
            });
        }
    }

    public static String served(Reference reference) {
        return String.format(
                Locale.ROOT,
                "%sthe reference is running; requests: %,d",
                Units.bar(reference.steps()),
                reference.requestsServed());
    }
}
