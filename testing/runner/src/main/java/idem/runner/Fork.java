package idem.runner;

import idem.runner.Machine.Slot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs a class in a JVM of its own, in its module's folder, as Surefire would.
 *
 * @param logs the folder for each class's output and verdict
 * @param limit how long a JVM may run before it is taken to hang
 */
record Fork(Path logs, Duration limit) {
    private static final Path JDK_PROGRAMS = Path.of(System.getProperty("java.home"), "bin");

    /** Surefire's, as the project's pom sets them. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-ea",
            "-XX:-OmitStackTraceInFastThrow",
            "--sun-misc-unsafe-memory-access=allow",
            "--enable-native-access=ALL-UNNAMED");

    Result run(TestClass test, Slot slot) throws IOException, InterruptedException {
        Path log = logs.resolve(test.name() + ".log");
        Path verdict = logs.resolve(test.name() + ".verdict");
        Files.deleteIfExists(verdict);
        long startNs = System.nanoTime();
        ProcessBuilder fork = new ProcessBuilder(command(test, slot, verdict))
                .directory(test.module().toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        // Whatever a test does with Amazon's SDK, it must not reach the metadata address of the machine that it runs
        // on.
        fork.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        // What clients and local nodes remember stays out of the user's home, and out of other classes' way.
        Path state = logs.toAbsolutePath().resolve("state").resolve(test.name());
        fork.environment().put("XDG_STATE_HOME", state.toString());
        Process process = fork.start();
        process.getOutputStream().close();
        boolean ended = process.waitFor(limit);
        if (!ended) {
            printThreads(process, log);
            kill(process.toHandle());
        }
        Duration time = Duration.ofNanos(System.nanoTime() - startNs);
        if (!ended || process.exitValue() != 0 || !Files.exists(verdict)) {
            String reason = ended
                    ? "its JVM exited with " + process.exitValue() + " before the tests were over"
                    : "it was stopped after " + limit.toSeconds() + " s; its log ends with its threads";
            return new Result(test, time, 0, 0, List.of(reason), log);
        }
        List<String> lines = Files.readAllLines(verdict);
        return new Result(
                test,
                time,
                Long.parseLong(lines.get(0)),
                Long.parseLong(lines.get(1)),
                lines.subList(2, lines.size()),
                log);
    }

    /** Kills a process and all that it has started. */
    static void kill(ProcessHandle process) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }

    private static List<String> command(TestClass test, Slot slot, Path verdict) throws IOException {
        String classPath = Stream.concat(test.classPath().stream(), Stream.of(System.getProperty("java.class.path")))
                .flatMap(entries -> Stream.of(entries.split(File.pathSeparator, -1)))
                .filter(entry -> !entry.isEmpty() && Files.exists(Path.of(entry)))
                .distinct()
                .collect(Collectors.joining(File.pathSeparator));
        List<String> command = new ArrayList<>(slot.commandPrefix());
        command.add(JDK_PROGRAMS.resolve("java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(slot.jvmOptions());
        command.addAll(List.of("-cp", classPath, ForkMain.class.getName(), test.name(), verdict.toString()));
        return command;
    }

    private static void printThreads(Process process, Path log) throws IOException, InterruptedException {
        Process jcmd = new ProcessBuilder(
                        JDK_PROGRAMS.resolve("jcmd").toString(), String.valueOf(process.pid()), "Thread.print")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
        jcmd.waitFor(Duration.ofSeconds(30));
        jcmd.destroyForcibly();
    }
}
