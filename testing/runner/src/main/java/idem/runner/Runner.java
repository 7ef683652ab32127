package idem.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** The second half of {@code scripts/test}, whose arguments it takes. It runs in the project's folder, once that is built. */
public final class Runner {
    /** With the build and the linters, a quick run then takes about three minutes. */
    private static final int QUICK_SECONDS = 75;

    /** Only a hang should reach this, even on two busy cores. */
    private static final Duration CLASS_LIMIT = Duration.ofMinutes(40);

    private Runner() {}

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        List<String> names = new ArrayList<>(List.of(arguments));
        boolean quick = names.remove("--quick");
        boolean record = names.remove("--record");
        if (record && arguments.length > 1) {
            refuse("--record times every class, so give it no other argument");
        }
        Path project = Path.of("").toAbsolutePath();
        Path timingsFile = project.resolve("testing/runner/timings.tsv");
        Timings timings = Timings.read(timingsFile);
        Machine machine = Machine.local();
        List<TestClass> all = TestClass.in(project);
        List<TestClass> named = names.isEmpty() ? all : named(all, names);
        List<TestClass> tests = quick ? timings.fitting(named, machine, QUICK_SECONDS) : named;
        var fork = new Fork(Files.createDirectories(project.resolve("target/test-logs")), CLASS_LIMIT);
        System.out.printf(
                "Running %d of %d test classes, in %d lanes and beside %d simulations. Their output goes to %s.%n",
                tests.size(), all.size(), machine.lanes().size(), machine.simulations(), fork.logs());

        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(Fork::kill)));
        var report = new Report(System.out, tests.size());
        List<Result> results = Scheduler.run(timings.longestFirst(tests), machine, (test, slot) -> {
            Result result = fork.run(test, slot);
            report.ended(result);
            return result;
        });
        if (record) {
            Timings.write(timingsFile, results);
        }
        System.exit(report.summarize(results) ? 0 : 1);
    }

    private static List<TestClass> named(List<TestClass> all, List<String> names) {
        for (String name : names) {
            if (all.stream().noneMatch(test -> test.name().contains(name))) {
                refuse("no test class has " + name + " in its name; see scripts/test --help");
            }
        }
        return all.stream()
                .filter(test -> names.stream().anyMatch(test.name()::contains))
                .toList();
    }

    private static void refuse(String reason) {
        System.err.println("scripts/test: " + reason);
        System.exit(2);
    }
}
