package idem.bench.trial;

import idem.bench.history.Event;
import idem.bench.jobs.Answers;
import idem.cli.IdemCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code idem submit} in a process of its own, with a cold JVM, as a user runs it. */
final class Submitter implements AutoCloseable {
    private static final Pattern ACCEPTED = Pattern.compile(" is run (\\d+)\\R");
    private static final Pattern SECONDS = Pattern.compile("\"seconds\":([0-9.E-]+)");
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Path log;
    private final Path out;
    private final Process process;

    /** Leaves its log and its results in {@code folder}. */
    Submitter(String program, Path input, Path cluster, Path folder) throws IOException {
        out = Files.createDirectories(folder.resolve("results"));
        log = folder.resolve("log");
        List<String> command = new ArrayList<>(launcher());
        command.addAll(List.of("submit", program, "--json", "--input", input.toString()));
        command.addAll(List.of("--cluster", cluster.toString(), "--out", out.toString()));
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    ProcessHandle process() {
        return process.toHandle();
    }

    long awaitRunId() throws IOException, InterruptedException {
        while (true) {
            boolean ended = process.waitFor(POLL);
            String said = Files.readString(log);
            Matcher accepted = ACCEPTED.matcher(said);
            if (accepted.find()) {
                return Long.parseLong(accepted.group(1));
            }
            if (ended) {
                throw new IOException("the submission failed: " + said.strip());
            }
        }
    }

    Event.Delivered awaitExit() throws IOException, InterruptedException {
        if (!process.waitFor(PATIENCE)) {
            close();
        }
        return new Event.Delivered(process.waitFor(), Answers.filesIn(out));
    }

    /** Returns its own timing, from the start of the check to the last saved result, or NaN if it gave none. */
    double seconds() throws IOException {
        Matcher seconds = SECONDS.matcher(Files.readString(log));
        return seconds.find() ? Double.parseDouble(seconds.group(1)) : Double.NaN;
    }

    boolean foundNoCluster() throws IOException {
        return Files.readString(log).contains("no node of the cluster answers");
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    /** Tests run before there is a jar for {@code ./idem} to launch. */
    private static List<String> launcher() {
        String script = System.getProperty("idem.launcher");
        return script != null
                ? List.of(script)
                : List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--sun-misc-unsafe-memory-access=allow",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        IdemCommand.class.getName());
    }
}
