package idem.runner;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * How one class's JVM ended.
 *
 * @param failures a line for each test that failed, or one for the class if its JVM gave no verdict
 * @param log all that the JVM printed, which ends with the failures' stack traces
 */
record Result(TestClass test, Duration time, long passed, long skipped, List<String> failures, Path log) {
    boolean isFailure() {
        return !failures.isEmpty();
    }
}
