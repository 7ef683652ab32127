package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Corpus;
import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.UnsuitableJvmException;
import idem.verifier.Verifier;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JvmSettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SortWithATolerance    | -Djava.util.Arrays.useLegacyMergeSort=true | without -Djava.util.Arrays.useLegacyMergeSort
            RenamedLanguages      | -Djava.locale.useOldISOCodes=true          | without -Djava.locale.useOldISOCodes
            """)
    void refusesAJvmInWhichAProgramHasAnotherResult(String program, String options, String remedy) throws Exception {
        List<String> there = inAnotherJvm(program, options);

        assertThat(there.getFirst()).isNotEqualTo(asPlainJava(program));
        assertThat(there.getLast()).endsWith("start it " + remedy);
    }

    @Test
    void makesHotCodeThrowWhatColdCodeDoes() throws Exception {
        String program = "BadIndexQuotedWhenHot";
        List<String> there = inAnotherJvm(program, "-XX:+OmitStackTraceInFastThrow -XX:-TieredCompilation -Xbatch");

        assertThat(there.getFirst()).contains("[java.lang.ArrayIndexOutOfBoundsException, ");
        assertThat(there.getLast()).isEqualTo(asPlainJava(program));
    }

    @Test
    void namesEveryRemedyAtOnce() throws Exception {
        String options = "-XX:-CompactStrings -XX:-StackTraceInThrowable -XX:MaxJavaStackTraceDepth=9 -esa"
                + " --limit-modules=jdk.management,jdk.unsupported,jdk.charsets";

        assertThat(inAnotherJvm("RenamedLanguages", options).getLast())
                .contains(
                        "with -XX:+CompactStrings",
                        "with -XX:+StackTraceInThrowable",
                        "with -XX:MaxJavaStackTraceDepth=1024",
                        "without -esa",
                        "with the module jdk.localedata");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:-EliminateAutoBox", "-XX:-EliminateNestedLocks"})
    void refusesAJvmWhoseCompiledCodeDependsOnEscapeAnalysisStayingOn(String option) throws Exception {
        assertThat(inAnotherJvm("RenamedLanguages", option).getLast()).endsWith("start it with -XX:-DoEscapeAnalysis");
    }

    @Test
    void acceptsAJvmHoweverOftenItLoadsIdem() throws Exception {
        List<URL> path = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
            path.add(Path.of(entry).toUri().toURL());
        }
        for (int time = 0; time < 60; time++) {
            try (var loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
                loader.loadClass("idem.verifier.JvmSettings")
                        .getMethod("require")
                        .invoke(null);
            }
        }
    }

    @Test
    void acceptsSettingsThatNoProgramCanNotice() throws Exception {
        assertThat(inAnotherJvm("RenamedLanguages", "-ea -Duser.language=tr -XX:TieredStopAtLevel=1"))
                .endsWith(asPlainJava("RenamedLanguages"));
    }

    /** Runs a program of the corpus as plain Java, and then on the reference. */
    public static void main(String[] arguments) throws Exception {
        System.out.println(asPlainJava(arguments[0]));
        try {
            Reference.run(
                    Verifier.check(ProgramSource.ofClass(named(arguments[0])), MemoryInput.EMPTY),
                    (_, result) -> System.out.println(new String(result, UTF_8)));
        } catch (UnsuitableJvmException e) {
            System.out.println(e.getMessage());
        }
    }

    private static String asPlainJava(String program) throws Exception {
        return String.valueOf(named(program).getConstructor().newInstance().compute());
    }

    private static Class<? extends Scenario> named(String program) {
        return Corpus.hostile().stream()
                .filter(type -> type.getSimpleName().equals(program))
                .findFirst()
                .orElseThrow()
                .asSubclass(Scenario.class);
    }

    private static List<String> inAnotherJvm(String program, String options) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of(options.split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), JvmSettingsTest.class.getName(), program));
        Process jvm = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<String> lines =
                new String(jvm.getInputStream().readAllBytes(), UTF_8).lines().toList();
        assertThat(jvm.waitFor()).as("%s", lines).isZero();
        assertThat(lines).hasSize(2);
        return lines;
    }
}
