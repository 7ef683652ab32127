package idem.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a copy of {@code ./idem} that runs the classes under test. */
final class Launcher {
    private Launcher() {}

    static Path copy(Path project, Path root) throws IOException {
        Path lib = Files.createDirectories(root.resolve("cli/target/lib"));
        Files.createDirectories(root.resolve("scripts"));
        for (String script : List.of("idem", "scripts/find-jdk")) {
            Files.copy(project.resolve(script), root.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Files.copy(
                project.resolve("runtime/verifier/src/main/resources/idem/verifier/jvm.options"),
                lib.resolve("jvm.options"));
        writeJar(
                lib.resolve("idem-cli.jar"),
                "Class-Path",
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                        .map(entry -> Path.of(entry).toUri().toString())
                        .collect(Collectors.joining(" ")));
        return root.resolve("idem");
    }

    static void writeJar(Path file, String attribute, String value) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue(attribute, value);
        new JarOutputStream(Files.newOutputStream(file), manifest).close();
    }
}
