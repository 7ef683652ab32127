package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.corpus.Corpus;
import idem.corpus.Gives;
import idem.corpus.Scenario;
import idem.samples.StackProbe;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CorpusTest {
    private static final List<String> OTHER_HOSTS = List.of(
            "-Xint -da -XX:ActiveProcessorCount=1 -XX:hashCode=2 -Duser.language=tr -Duser.country=TR"
                    + " -Duser.timezone=Asia/Kathmandu -Dfile.encoding=ISO-8859-1 -Dline.separator=|",
            "-XX:-TieredCompilation -Xbatch -XX:CompileThreshold=3000 -ea -XX:ActiveProcessorCount=7 -XX:hashCode=3"
                    + " -XX:AutoBoxCacheMax=20000 -Duser.language=ar -Duser.country=EG -Duser.timezone=America/Lima",
            "-XX:TieredStopAtLevel=1 -XX:-InlineMathNatives -XX:hashCode=0 -Duser.language=de -Duser.country=DE"
                    + " -XX:-ShowCodeDetailsInExceptionMessages");

    @ParameterizedTest
    @MethodSource("idem.corpus.Corpus#ordinary")
    void rewritesLeaveOrdinaryJavaAlone(Class<? extends Scenario> scenario) throws Exception {
        String plainJava =
                String.valueOf(scenario.getConstructor().newInstance().compute());

        assertThat(published(scenario)).as(scenario.getName()).isEqualTo(plainJava);
    }

    static Stream<Class<? extends Scenario>> withFixedResults() {
        return Corpus.neutralised().stream().filter(scenario -> scenario.isAnnotationPresent(Gives.class));
    }

    @ParameterizedTest
    @MethodSource("withFixedResults")
    void rewritesGiveWhatTheRulesSay(Class<? extends Scenario> scenario) {
        assertThat(published(scenario))
                .as(scenario.getName())
                .isEqualTo(scenario.getAnnotation(Gives.class).value());
    }

    @Test
    void otherHostsPublishTheSameBytes(@TempDir Path folder) throws Exception {
        List<Process> hosts = new ArrayList<>();
        for (String flags : OTHER_HOSTS) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx256m",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:+UnlockExperimentalVMOptions"));
            command.addAll(List.of(flags.split(" ")));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), CorpusTest.class.getName()));
            command.add(folder.resolve("host" + hosts.size()).toString());
            hosts.add(new ProcessBuilder(command).redirectErrorStream(true).start());
        }
        List<String> here = allResults().lines().toList();

        for (int i = 0; i < hosts.size(); i++) {
            String output = new String(hosts.get(i).getInputStream().readAllBytes(), UTF_8);
            assertThat(hosts.get(i).waitFor()).as(output).isZero();
            assertThat(Files.readAllLines(folder.resolve("host" + i)))
                    .as(OTHER_HOSTS.get(i))
                    .isEqualTo(here);
        }
    }

    @Test
    void noHandlerSeesTheStackOverflow() {
        assertThatThrownBy(() -> published(StackProbe.class))
                .isInstanceOf(RunAbortedException.class)
                .hasCauseInstanceOf(StackOverflowError.class);
    }

    /** Runs as another host, and writes what it publishes to the file named. */
    public static void main(String[] arguments) throws IOException {
        Files.writeString(Path.of(arguments[0]), allResults());
    }

    private static String allResults() {
        StringBuilder results = new StringBuilder();
        Corpus.accepted()
                .forEach(scenario -> results.append(scenario.getSimpleName() + ": " + published(scenario) + "\n"));
        return results.toString();
    }

    private static String published(Class<? extends Scenario> scenario) {
        StringBuilder text = new StringBuilder();
        Outcome outcome = Reference.run(
                Verifier.check(ProgramSource.ofClass(scenario), MemoryInput.EMPTY),
                (_, content) -> text.append(new String(content, UTF_8)));
        assertThat(outcome.report()).as(scenario.getName()).isEmpty();
        return text.toString();
    }
}
