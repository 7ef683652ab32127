package idem.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts {@code idem node} as a process of its own. */
final class NodeProcess {
    private NodeProcess() {}

    /** The prelude is a shell command that runs first, in the same process. */
    static Process start(String prelude, Path log, String... options) throws IOException {
        var builder = new ProcessBuilder(
                "sh",
                "-c",
                prelude + "; exec \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:-UsePerfData",
                // With the other compiler, a JVM that lacks the launcher's options must write a file first.
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                IdemCommand.class.getName(),
                "node",
                "--warm-up=0");
        builder.command().addAll(List.of(options));
        return builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    }
}
