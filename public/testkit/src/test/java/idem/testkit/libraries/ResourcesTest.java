package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Origin;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourcesTest {
    private static final String READER = """
            package model;
            public class Files {
                static String text(java.io.InputStream in) throws Exception {
                    return in == null ? "none" : "" + java.util.Arrays.hashCode(in.readAllBytes());
                }
                static String named(String name) throws Exception { return text(Files.class.getResourceAsStream(name)); }
            }""";

    @TempDir
    Path folder;

    @Test
    void everyUsualWayReadsWhatPlainJavaReads() throws Exception {
        byte[] large = new byte[200_000];
        new Random(1).nextBytes(large);
        reading("""
                java.util.List.of(
                    Files.text(Main.class.getResourceAsStream("rates.csv")),
                    Files.text(getClass().getResourceAsStream("rates.csv")),
                    Files.text(getClass().getResourceAsStream("/large.bin")),
                    Files.text(Main.class.getClassLoader().getResourceAsStream("model/rates.csv")),
                    Files.text(Main.class.getClassLoader().getResourceAsStream("/model/rates.csv")),
                    Files.text(Main.class.getResourceAsStream("/META-INF/edition")),
                    Files.text(Main.class.getResourceAsStream("absent.csv"))
                        + Files.text(String.class.getResourceAsStream("/large.bin")),
                    Files.named("/large.bin"), Files.named("empty"), Files.named("absent.csv"))""")
                .withResource("large.bin", large)
                .withResource("model/empty", new byte[0])
                .withResource("META-INF/edition", new byte[] {7})
                .assertRunsAsPlainJava();
    }

    @Test
    void theContextLoaderFindsThoseOfANestedJar() throws IOException {
        assertThat(reading("Thread.currentThread().getContextClassLoader().getResourceAsStream(\"tables/a\").read()")
                        .withResource("tables/a", new byte[] {42})
                        .withLibrary("tables/")
                        .onTheReference())
                .isEqualTo("42");
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aMultiReleaseJarGivesWhatJavaWould(boolean isMultiRelease, boolean isNested) throws IOException {
        List<String> paths = List.of("data/rate", "data/extra", "data/later", "META-INF/edition", "data/", "data");
        Compiled program = reading(paths.stream()
                        .map(path -> "Files.text(Main.class.getResourceAsStream(\"/" + path + "\"))")
                        .collect(Collectors.joining(
                                " + ' ' + ",
                                "",
                                " + ' ' + Files.named(\"/data/rate\") + ' ' + Files.named(\"/data\")")))
                .withManifest("Multi-Release: " + isMultiRelease);
        Map<String, byte[]> library = new TreeMap<>(Map.of(
                "data/", new byte[0],
                "data/rate", new byte[] {1},
                "META-INF/edition", new byte[] {2},
                "META-INF/versions/11/data/rate", new byte[] {3},
                "META-INF/versions/21/data/rate", new byte[] {4},
                "META-INF/versions/21/data/extra", new byte[] {5},
                "META-INF/versions/21/META-INF/edition", new byte[] {6},
                "META-INF/versions/99/data/later", new byte[] {7}));
        library.put(JarFile.MANIFEST_NAME, program.entries.get(JarFile.MANIFEST_NAME));
        program.entries.putAll(isNested ? Map.of("lib/data.jar", Compiled.zip(library)) : library);
        Path jar = Files.write(folder.resolve("library.jar"), Compiled.zip(library));

        List<String> expected = new ArrayList<>();
        try (var java = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
            for (String path : Stream.concat(paths.stream(), Stream.of("data/rate", "data"))
                    .toList()) {
                try (InputStream in = java.getResourceAsStream(path)) {
                    expected.add(in == null ? "none" : "" + Arrays.hashCode(in.readAllBytes()));
                }
            }
        }
        assertThat(expected.getFirst()).isEqualTo(isMultiRelease ? "35" : "32");
        assertThat(program.onTheReference()).isEqualTo(String.join(" ", expected));
    }

    @Test
    void theyArePartOfTheCodeAndTravelWithIt() throws IOException {
        String use = "Files.named(\"rates.csv\")";
        CheckedProgram first = reading(use).check();
        CheckedProgram edited =
                reading(use).withResource("model/rates.csv", new byte[] {1}).check();
        CheckedProgram rebuilt =
                reading(use).withResource("META-INF/built-at", new byte[] {1}).check();

        assertThat(Origin.codeSha256Of(first))
                .isNotEqualTo(Origin.codeSha256Of(edited))
                .isEqualTo(Origin.codeSha256Of(rebuilt));
        assertThat(Verifier.checkCode(first.originals()).classes()).containsExactlyEntriesOf(first.classes());
    }

    @Test
    void whatIsLeftOutFailsRatherThanSeemsAbsent() throws IOException {
        assertThat(reading("Files.named(\"/META-INF/edition\")")
                        .withResource("META-INF/edition", new byte[1])
                        .onTheReference())
                .contains("halted", "META-INF/edition", "must be a constant");
        assertThat(reading("Files.named(\"rates.csv\")")
                        .withResource("huge", new byte[33 << 20])
                        .onTheReference())
                .contains("halted", "over 32 MiB");
    }

    @Test
    void aLoaderThatTheProgramCouldKeepIsRefused() throws IOException {
        assertThat(new Compiled(folder, """
                package model;
                public class Main extends idem.corpus.Scenario {
                    public Object compute() {
                        ClassLoader loader = getClass().getClassLoader();
                        return loader.getResourceAsStream("a") + "" + loader;
                    }
                }""").refusals()).contains("reflection Main.java:4");
    }

    private Compiled reading(String expression) throws IOException {
        return new Compiled(folder, Compiled.giving(expression), READER)
                .withResource("model/rates.csv", "1,2".getBytes(UTF_8));
    }
}
