package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.RunStatus;
import idem.corpus.Corpus;
import idem.corpus.Ends;
import idem.engine.run.Phase;
import idem.reference.Reference;
import idem.reference.RunAbortedException;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.verifier.BadProgramException;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each hostile program of the corpus is refused, or has one outcome however it is run. With {@code -Didem.corpus=REGEX},
 * only those whose names match are tried.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class OneOutcomeTest {
    private static final String CHOSEN = System.getProperty("idem.corpus", "");
    private static final String REFUSED = "refused: ";
    private static final String FAILS = "the run fails";
    private static final int SCHEDULES = 3;

    private static final List<String> OTHER_HOSTS = List.of(
            "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -XX:hashCode=2 -Xss400k -da -Duser.language=tr"
                    + " -Duser.country=TR -Duser.timezone=Asia/Kathmandu -Dfile.encoding=ISO-8859-1",
            "-XX:-TieredCompilation -XX:CompileThreshold=3000 -XX:ActiveProcessorCount=3 -XX:hashCode=3 -Xss16m"
                    + " -XX:AutoBoxCacheMax=20000 -XX:-ShowCodeDetailsInExceptionMessages");

    private record Host(String flags, Process process, Path folder) {}

    private final Map<Class<?>, String> onTheReference = new ConcurrentHashMap<>();
    private final List<Host> hosts = new ArrayList<>();
    private LocalCluster cluster;
    private ClusterClient client;

    static List<Class<? extends Program>> programs() {
        return Corpus.hostile().stream()
                .filter(program ->
                        Pattern.compile(CHOSEN).matcher(program.getName()).find())
                .toList();
    }

    /** Runs as another host, and writes each outcome to a file in the folder named. */
    public static void main(String[] arguments) throws IOException {
        for (Class<? extends Program> program : programs()) {
            Files.writeString(Path.of(arguments[0], program.getName()), runOnTheReference(program));
        }
    }

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        for (String flags : OTHER_HOSTS) {
            hosts.add(startHost(flags, Files.createDirectory(folder.resolve("host" + hosts.size()))));
        }
        cluster = LocalCluster.start(3, NodeOptions.sharing(3).withHeapMiB(384).withCores(1));
        client = ClusterClient.connect(cluster.config());
    }

    @AfterAll
    void stop() {
        hosts.forEach(host -> host.process().destroyForcibly());
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("programs")
    void theOutcomeIsTheSameEverywhere(Class<? extends Program> program) {
        String expected = expected(program);
        assertThat(expected)
                .as("%s on the reference", program.getName())
                .contains(program.getAnnotation(Ends.class).value());
        if (expected.startsWith(REFUSED)) {
            return;
        }
        assertThat(runOnTheCluster(program))
                .as("%s on a cluster", program.getName())
                .isEqualTo(expected);
        // The simulator compares with the reference's answer, and a run that fails has none.
        if (!expected.equals(FAILS) && program.getAnnotation(Ends.class).simulated()) {
            var subject = new Subject(() -> check(program));
            assertThat(Simulation.runWithRoundTrips(subject).violations())
                    .as("%s, restored at every poll", program.getName())
                    .isEmpty();
            assertThat(Campaign.run(subject, 1, SCHEDULES, SCHEDULES).failures())
                    .as("%s under simulated faults", program.getName())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("programs")
    void unlikeJvmsAgree(Class<? extends Program> program) throws Exception {
        String expected = expected(program);
        for (Host host : hosts) {
            int exitCode = host.process().waitFor();
            assertThat(exitCode)
                    .as(Files.readString(host.folder().resolve("log")))
                    .isZero();
            assertThat(Files.readString(host.folder().resolve(program.getName())))
                    .as("%s with %s", program.getName(), host.flags())
                    .isEqualTo(expected);
        }
    }

    private String expected(Class<? extends Program> program) {
        return onTheReference.computeIfAbsent(program, _ -> runOnTheReference(program));
    }

    private static Host startHost(String flags, Path folder) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UnlockExperimentalVMOptions",
                "-Didem.corpus=" + CHOSEN));
        command.addAll(List.of(flags.split(" ")));
        command.addAll(List.of(
                "-cp", System.getProperty("java.class.path"), OneOutcomeTest.class.getName(), folder.toString()));
        ProcessBuilder host = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        return new Host(flags, host.start(), folder);
    }

    private static String runOnTheReference(Class<? extends Program> program) {
        SortedMap<String, byte[]> results = new TreeMap<>();
        try {
            return describe(results, Reference.run(check(program), results::put));
        } catch (RefusedException refused) {
            return REFUSED
                    + String.join(
                            ", ",
                            refused.refusals().stream()
                                    .map(refusal -> refusal.code().label())
                                    .distinct()
                                    .toList());
        } catch (BadProgramException bad) {
            return REFUSED + bad.getMessage();
        } catch (RunAbortedException _) {
            return FAILS;
        }
    }

    private String runOnTheCluster(Class<? extends Program> program) {
        SortedMap<String, byte[]> results = new TreeMap<>();
        long run = client.submit(program.getSimpleName(), check(program), new byte[0], Map.of());
        RunStatus end = client.await(run, result -> results.put(result.name(), client.fetch(result)), _ -> {});
        return end.phase() == Phase.FAILED ? FAILS : describe(results, client.outcome(end));
    }

    private static CheckedProgram check(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
    }

    private static String describe(SortedMap<String, byte[]> results, Outcome outcome) {
        List<String> lines = new ArrayList<>();
        results.forEach((name, content) -> lines.add(name + " = " + new String(content, UTF_8)));
        lines.addAll(outcome.report());
        lines.add("receipt " + outcome.receipt());
        return String.join("\n", lines);
    }
}
