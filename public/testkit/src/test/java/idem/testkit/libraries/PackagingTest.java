package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.ProgramSource;
import idem.verifier.code.CodeCheck;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackagingTest {
    private static final String EVENTS = """
            package simulation;
            public class Events {
                public static double draw() { java.util.function.DoubleSupplier next = Math::random; return next.getAsDouble(); }
            }""";

    @TempDir
    Path folder;

    @Test
    void ownCodeInAnotherPackageIsRefused() throws IOException {
        assertThat(drawing().refusals()).containsExactly("randomness Events.java:3");
    }

    @Test
    void aLibraryIsNestedOrNamedByTheManifest() throws IOException {
        assertThat(drawing().withLibrary("simulation/").check().warnings()).hasSize(1);
        assertThat(drawing()
                        .withManifest("Idem-Libraries: org.other simulation")
                        .check()
                        .warnings())
                .hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("idem.testkit.libraries.LibrariesTest#uses")
    void theTestedLibrariesAreKnownEvenIfTheyAreShaded(Class<? extends Scenario> use) {
        assertThat(CodeCheck.check(use.getName(), ProgramSource.ofClass(use)::classFile)
                        .refusals())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, false, 17", "true, true, 17", "false, false, 8"})
    void aMultiReleaseJarGivesTheLatestClassesThatJavaWouldRun(
            boolean isMultiRelease, boolean isNested, String expected) throws IOException {
        Compiled program = release(8).withManifest("Multi-Release: " + isMultiRelease);
        for (int release : List.of(11, 17, 99)) {
            program.entries.put(
                    "META-INF/versions/" + release + "/rates/Rates.class",
                    release(release).entries.get("rates/Rates.class"));
        }
        if (isNested) {
            program.withLibrary("META-INF/");
            program.entries.remove("rates/Rates.class");
        }

        assertThat(program.onTheReference()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first.jar old.jar", "patch/ old.jar", "new.jar stale/", "patch old.jar"})
    void theClassPathIsSearchedAsJavaSearchesIt(String classPath) throws Exception {
        String rates = "rates/Rates.class";
        Compiled program = release(1);
        Map<String, byte[]> old = Map.of(rates, program.entries.remove(rates));
        Map<String, byte[]> later = Map.of(rates, release(2).entries.get(rates));
        Map<String, byte[]> files = Map.of(
                "old.jar",
                Compiled.zip(old),
                "new.jar",
                Compiled.zip(later),
                "first.jar",
                Compiled.zip(Map.of(JarFile.MANIFEST_NAME, "Class-Path: new.jar\n".getBytes(UTF_8))),
                "patch/" + rates,
                later.get(rates),
                "stale/" + rates,
                old.get(rates),
                "app.jar",
                Compiled.zip(program.withManifest("Class-Path: " + classPath).entries));
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            Path place = folder.resolve("real").resolve(file.getKey());
            Files.createDirectories(place.getParent());
            Files.write(place, file.getValue());
        }
        Path jar = folder.resolve("real/app.jar");
        Path link = Files.createSymbolicLink(folder.resolve("app.jar"), jar);

        try (var java = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null);
                InputStream expected = java.getResourceAsStream(rates)) {
            assertThat(ProgramSource.ofJar(link, "model.Main").classFile("rates.Rates"))
                    .isEqualTo(expected.readAllBytes());
        }
    }

    private Compiled drawing() throws IOException {
        return new Compiled(folder, EVENTS, Compiled.giving("simulation.Events.draw()"));
    }

    private Compiled release(int number) throws IOException {
        return new Compiled(
                folder,
                "package rates; public class Rates { public static int of() { return " + number + "; } }",
                Compiled.giving("rates.Rates.of()"));
    }
}
