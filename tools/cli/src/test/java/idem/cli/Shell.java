package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A line of bash that has run to its end, with what it wrote to both streams. */
record Shell(int exitCode, String output) {
    static Shell run(Path folder, Map<String, String> environment, String line)
            throws IOException, InterruptedException {
        return run(folder, environment, line, Duration.ofMinutes(3));
    }

    static Shell run(Path folder, Map<String, String> environment, String line, Duration limit)
            throws IOException, InterruptedException {
        // A file, since a pipe would stay open for as long as anything that the line left running.
        Path log = Files.createTempFile(folder, "shell", ".log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", line)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("IDEM_"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            assertThat(process.waitFor(limit)).as(line + " ends").isTrue();
            return new Shell(process.exitValue(), Files.readString(log));
        } finally {
            process.destroyForcibly();
        }
    }
}
