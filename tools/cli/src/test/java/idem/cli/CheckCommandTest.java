package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.report.Json;
import idem.cli.report.RefusalReport;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckCommandTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    private int idem(String... arguments) {
        return IdemCommand.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hello", "fanout", "tally", "stencil", "tree", "firehose"})
    void examplesAreAccepted(String example) {
        assertThat(idem("check", example, "--json")).as(err.toString()).isZero();
        assertThat(out.toString())
                .startsWith("{\"accepted\":true,\"refusals\":[],\"objects\":")
                .hasLineCount(1);
    }

    @Test
    void loopsAreListedOnRequest(@TempDir Path input) {
        assertThat(idem("generate", "small", "1", input.toString()))
                .as(err.toString())
                .isZero();
        assertThat(idem("check", "catloss", "--input", input.toString(), "--loops"))
                .isZero();
        assertThat(out.toString())
                .containsPattern("\n  Sampler.meanDamage \\(Sampler.java:\\d+\\): vectorized")
                .containsPattern(": vectorized, to save an estimated \\d\\d% of its time")
                .contains("): scalar, because it ");

        assertThat(idem("check", "catloss", "--input", input.toString(), "--loops", "--json"))
                .isZero();
        assertThat(out.toString()).containsPattern("\"Sampler.java:\\d+\",\"vectorized\":true");
    }

    @Test
    void eachRewriteThatCanChangeTheNumbersIsNamedWithItsPlace(@TempDir Path folder) throws IOException {
        Path jar = jarOf(folder, """
                static final double RATE = Math.log(1.03);
                static double never() { return Math.cos(1) + Double.doubleToRawLongBits(1); }
                static double model() {
                    Runnable draw = () -> new SplittableRandom(1).nextGaussian();
                    draw.run();
                    double sum = List.of(RATE).parallelStream().mapToDouble(Math::exp).sum();
                    return sum + new HashSet<>(List.of(1)).size() + java.time.Month.MAY.hashCode();
                }
                """);

        assertThat(Invocation.of("check", jar).out().lines().skip(1))
                .allMatch(line -> line.startsWith("  unlike in plain Java, "))
                .map(line -> line.replaceAll(".*Java, (\\S+).*(\\(.*)", "$1 $2"))
                .containsExactly(
                        "Math's (Model.java:6), and 1 more",
                        "nextGaussian (Model.java:4)",
                        "hash (Model.java:7)",
                        "parallel (Model.java:6)",
                        "the (Model.java:7)");
        assertThat(Invocation.of("check", jar, "--json").out())
                .contains("\"rewrites\":[{\"code\":\"strict-math\",", "initializer of Model (Model.java:1)");
    }

    @Test
    void aProgramWithPlainJavasNumbersGetsNoSuchLine(@TempDir Path folder) throws IOException {
        Path jar = jarOf(folder, """
                static double model() {
                    double exact = Math.sqrt(StrictMath.exp(new Random(1).nextGaussian()));
                    return exact + new LinkedHashMap<>().size() + "text".hashCode();
                }
                """);

        assertThat(Invocation.of("check", jar).out()).contains("is accepted").hasLineCount(1);
    }

    /** The members begin in the first line, and include the method {@code model}. */
    private static Path jarOf(Path folder, String members) throws IOException {
        Path source = Files.writeString(
                folder.resolve("Model.java"),
                "package com.acme; import java.util.*; public class Model implements idem.api.Program {" + members
                        + "public void wire(idem.api.Wiring wiring) { model(); } }");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", folder.toString(), source.toString()))
                .isZero();
        Path jar = folder.resolve("model.jar");
        Jars.pack(folder, "com/", jar);
        return jar;
    }

    @Test
    void aRaceIsRefusedWithBothSenders() {
        assertThat(idem("check", "racy", "--json")).isEqualTo(3);
        assertThat(err.toString()).contains("[racing-senders]", "north", "south", "Racy.java:", "Instead: ");
        assertThat(out.toString()).startsWith("{\"accepted\":false,\"refusals\":[{\"code\":\"racing-senders\",");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "check",
                "chekc hello",
                "check nothing",
                "check hello --input nowhere",
                "check catloss --input src",
                "check hello --fast",
                "check hello again",
                "check catloss --set sampels=2",
                "generate huge 1 nowhere",
                "generate small 1 pom.xml",
                "reference hello --out pom.xml",
                "reference hello --out pom.xml/below",
                "verify hello --out nowhere"
            })
    void aMistakeGetsOneLine(String commandLine) {
        assertThat(idem(commandLine.split(" "))).isEqualTo(2);
        assertThat(err.toString()).startsWith("idem: ").hasLineCount(1).doesNotContain("Exception", "Unmatched");
        assertThat(out.toString()).isEmpty();
    }

    @Test
    void aJarsProgramIsChosenAndOnlyItsOwnForbiddenCallIsRefused(@TempDir Path folder) throws IOException {
        String program = "package com.acme; public class %s implements idem.api.Program {"
                + " public void wire(idem.api.Wiring wiring) { long seed = %s; } }";
        Map<String, String> sources = Map.of(
                "Seeds",
                "package com.vendor; public class Seeds {"
                        + " public static long of(Long given) { return given == null ? System.nanoTime() : given; } }",
                "Seeded",
                program.formatted("Seeded", "com.vendor.Seeds.of(1L)"),
                "Timed",
                program.formatted("Timed", "System.nanoTime()"));
        List<String> javac = new ArrayList<>(List.of("-proc:none", "-d", folder.toString()));
        for (Map.Entry<String, String> source : sources.entrySet()) {
            javac.add(Files.writeString(folder.resolve(source.getKey() + ".java"), source.getValue())
                    .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new)))
                .isZero();
        Path jar = folder.resolve("model.jar");
        Jars.pack(folder, "com/", jar);

        assertThat(Invocation.of("check", jar).err())
                .contains("com.acme.Seeded, com.acme.Timed", "--program", "the jar's manifest");
        assertThat(Invocation.of("check", jar, "--program", "eeded").exitCode()).isEqualTo(2);
        assertThat(Invocation.of("check", jar, "--program", "com.acme.Timed").exitCode())
                .isEqualTo(3);
        Invocation undeclared = Invocation.of("check", jar, "--program", "Seeded");
        assertThat(undeclared.exitCode()).isEqualTo(3);
        assertThat(undeclared.err()).contains("Idem-Libraries");

        try (var contents = FileSystems.newFileSystem(jar)) {
            Path manifest = Files.createDirectory(contents.getPath("META-INF")).resolve("MANIFEST.MF");
            Files.writeString(manifest, "Idem-Libraries: com.vendor\n");
        }
        Invocation seeded = Invocation.of("check", jar, "--program", "Seeded", "--json");
        assertThat(seeded.exitCode()).isZero();
        assertThat(seeded.err())
                .contains("warning", "Seeds.java:1: java.lang.System.nanoTime")
                .hasLineCount(2);
        assertThat(seeded.out()).contains("\"warnings\":[{\"code\":\"clock\"");
    }

    @Test
    void thousandsOfRefusalsFitOnAScreenThatShowsEachCause() {
        List<Refusal> refusals = new ArrayList<>();
        for (int line = 0; line < 3000; line++) {
            RefusalCode code = RefusalCode.values()[line % 12];
            refusals.add(new Refusal(code, "A.java:" + line, "wrong", Collections.nCopies(50, "a call"), "mend it"));
        }

        RefusalReport.print(refusals, new PrintWriter(err));

        assertThat(err.toString().lines()).hasSizeLessThanOrEqualTo(40);
        assertThat(err.toString())
                .contains("And 247 more like these", "3000 reasons with 12 causes")
                .contains(
                        refusals.subList(0, 12).stream().map(Refusal::headline).toList());
    }

    @Test
    void aFileThatIsNoJarGetsOneLine(@TempDir Path folder) throws IOException {
        assertThat(idem(
                        "check",
                        Files.writeString(folder.resolve("a.jar"), "text").toString()))
                .isEqualTo(2);
        assertThat(err.toString()).contains("a.jar is not a usable jar").hasLineCount(1);
    }

    @Test
    void jsonEscapesWhatItMust() {
        assertThat(new Json().put("a\"\\", Arrays.asList("\n\u00e9", null, 1.5, Double.NaN, Map.of(1, true))))
                .hasToString("{\"a\\\"\\\\\":[\"\\u000a\\u00e9\",null,1.5,null,{\"1\":true}]}");
    }
}
