package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Origin;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
                    Files.text(Main.class.getResourceAsStream("absent.csv")),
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
