package idem.runner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * {@code ForkMain CLASS VERDICT} runs a class with JUnit. The verdict's lines are the number of tests that passed, the
 * number that were skipped, and then one for each failure.
 */
public final class ForkMain {
    private static final int STACK_LINES = 30;
    private static final int REASON_CHARS = 200;

    private ForkMain() {}

    public static void main(String[] arguments) throws IOException {
        var listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectClass(arguments[0]))
                                .build(),
                        listener);
        TestExecutionSummary summary = listener.getSummary();
        summary.printFailuresTo(new PrintWriter(System.out, true, Charset.defaultCharset()), STACK_LINES);
        long skipped =
                summary.getTestsSkippedCount() + summary.getTestsAbortedCount() + summary.getContainersAbortedCount();
        List<String> verdict = new ArrayList<>(List.of("" + summary.getTestsSucceededCount(), "" + skipped));
        for (var failure : summary.getFailures()) {
            String reason = failure.getException().toString();
            String line = nameOf(failure.getTestIdentifier()) + ": "
                    + reason.substring(0, Math.min(reason.length(), REASON_CHARS));
            verdict.add(line.replaceAll("[\\s\\p{Cs}]+", " "));
        }
        Files.write(Path.of(arguments[1]), verdict);
        // A test may have left a thread that would keep the JVM alive.
        System.exit(0);
    }

    /** A parameterized test's own name gives only its arguments. */
    private static String nameOf(TestIdentifier test) {
        return test.getSource().orElse(null) instanceof MethodSource method
                        && !test.getDisplayName().startsWith(method.getMethodName())
                ? method.getMethodName() + " " + test.getDisplayName()
                : test.getDisplayName();
    }
}
