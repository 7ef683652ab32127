package idem.cli;

import idem.engine.run.RunState;
import idem.verifier.JvmSettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts commands in processes that may count as another build than this one. */
final class OtherBuild {
    private OtherBuild() {}

    /** A copy of one of the engine's classes, in a folder of its own, takes the engine's place in the build's hash. */
    static List<String> jvmOptions(Path folder) throws IOException {
        Path copy = folder.resolve("next/idem/engine/run/RunState.class");
        if (Files.notExists(copy)) {
            Files.createDirectories(copy.getParent());
            try (InputStream original = RunState.class.getResourceAsStream("RunState.class")) {
                Files.copy(original, copy);
            }
        }
        return List.of("-cp", folder.resolve("next") + File.pathSeparator + System.getProperty("java.class.path"));
    }

    static Process start(List<String> jvmOptions, Path log, Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin/java").toString(), "-Xmx512m"));
        command.addAll(JvmSettings.OPTIONS);
        command.addAll(jvmOptions);
        command.add(IdemCommand.class.getName());
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }
}
