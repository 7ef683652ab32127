package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Role;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Transport;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.program.CheckedProgram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client sends a real node a first state that does not come from the jar and the input which it names. */
@Timeout(150)
class SubmittersWordTest {
    private static final byte[] NO_JAR = new byte[0];

    @TempDir
    Path root;

    private final Map<String, byte[]> files = new TreeMap<>();
    private NodeRunner node;

    public interface Writing {
        void write();
    }

    public static final class Echo implements Program {
        private record Writer(String word, InputFile file, Publisher results) implements Writing {
            @Override
            public void write() {
                byte[] text = new byte[(int) file.size()];
                file.read(0, text, 0, text.length);
                results.publish("echo", word + " " + new String(text, UTF_8));
            }
        }

        @Override
        public void wire(Wiring wiring) {
            String word = new String(wiring.input().bytes("word"), UTF_8);
            var writer = new Writer(word, wiring.input().file("text"), wiring.publisher("echo"));
            wiring.create("writer", Writing.class, writer).write();
        }
    }

    private record Timer(Duration time, Publisher results) implements Writing {
        @Override
        public void write() {
            results.publish("echo", time.getNano() + " ns");
        }
    }

    public static final class Timing implements Program {
        @Override
        public void wire(Wiring wiring) {
            var timer = new Timer(Duration.ofSeconds(7), wiring.publisher("echo"));
            wiring.create("timer", Writing.class, timer).write();
        }
    }

    /** Computes for some seconds before it reads. */
    public static final class Late implements Program {
        @Override
        public void wire(Wiring wiring) {
            long x = 1;
            for (long step = 0; step < 4_000_000_000L; step++) {
                x = x * 31 + (x >>> 7);
            }
            int size = wiring.input().bytes("large").length;
            var timer = new Timer(Duration.ofSeconds(x, size), wiring.publisher("echo"));
            wiring.create("timer", Writing.class, timer).write();
        }
    }

    /** Never ends if its word is "spin". */
    public static final class Stuck implements Program {
        @Override
        public void wire(Wiring wiring) {
            int odd = new String(wiring.input().bytes("word"), UTF_8).equals("spin") ? 1 : 0;
            while (odd != 0) {
                odd *= 3;
            }
            new Timing().wire(wiring);
        }
    }

    @BeforeEach
    void start() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.create(root.resolve("owner"), List.of(address), true);
        var settings = new NodeSettings(config, address, "machine", root.resolve("data"), 1, false, false);
        Node.format(settings);
        node = NodeRunner.start(settings);
        files.put("word", "true".getBytes(UTF_8));
        files.put("text.gz", zipped("text"));
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"SUBMITTER", "OPERATOR"})
    void theStateThatRunsIsTheOneThatTheInputGives(Role role) throws IOException {
        files.put("word", "fake".getBytes(UTF_8));
        CheckedProgram forged = check(Echo.class);
        files.put("word", "true".getBytes(UTF_8));

        assertThat(resultOf(role, forged, jarOf(forged), hashes())).isEqualTo("true text");
    }

    @Test
    void noNodeLoadsAFieldThatNoConstructorWouldSet() throws IOException {
        CheckedProgram forged = check(Timing.class);
        Object timer = forged.objects().getFirst().state();
        Object time = Objects.requireNonNull(
                RawFields.getReference(timer, Layout.of(timer.getClass()).offsetOf("time")));
        RawFields.putInt(time, Layout.of(Duration.class).offsetOf("nanos"), -1);

        assertThat(resultOf(Role.SUBMITTER, forged, NO_JAR, hashes())).isEqualTo("0 ns");
    }

    @Test
    void theProgramThatRunsIsTheOneInTheJar() throws IOException {
        assertThat(resultOf(Role.SUBMITTER, check(Echo.class), jarOf(check(Timing.class)), hashes()))
                .isEqualTo("0 ns");
    }

    @Test
    void anInputIsRefusedUnderAnothersHashes() throws IOException {
        Map<String, String> claimed = hashes();
        files.put("word", "fake".getBytes(UTF_8));

        assertThatThrownBy(() -> resultOf(Role.SUBMITTER, check(Echo.class), NO_JAR, claimed))
                .hasMessageContainingAll("word", "hash", "the role node");
    }

    @Test
    void soIsOneThatLacksAFileOfItsList() throws IOException {
        Map<String, String> claimed = hashes();
        claimed.put("more", Sha256.of(new byte[1]));

        assertThatThrownBy(() -> resultOf(Role.SUBMITTER, check(Echo.class), NO_JAR, claimed))
                .hasMessageContaining("other files");
    }

    @Test
    void andOneThatWasUnpackedFromAnotherFile() throws IOException {
        files.put("text.gz", zipped("fake"));
        CheckedProgram forged = check(Echo.class);
        files.put("text.gz", zipped("text"));

        assertThatThrownBy(() -> resultOf(Role.SUBMITTER, forged, NO_JAR, hashes()))
                .hasMessageContainingAll("text", "other bytes");
    }

    @Test
    void anotherClientThatGivesUpTakesNothingFromAWiringInProgress() throws Exception {
        byte[] large = new byte[2_000_000];
        files.put("large", large);
        FutureTask<String> result = beginWiring(check(Late.class));

        ClusterConfig owner = ClusterConfig.load(root.resolve("owner"));
        try (Transport other = Transport.client(owner)) {
            var giveUp = new Request.GiveUp(List.of(Sha256.of(large)));
            new Calls(other)
                    .send(owner.founders().getFirst(), giveUp, Duration.ofMinutes(1))
                    .join();
        }

        assertThat(result.get()).isEqualTo("2000000 ns");
    }

    @Test
    void aWiringInProgressHoldsUpNoDrainOfAnotherNode() throws Exception {
        CheckedProgram program = check(Stuck.class);
        files.put("word", "spin".getBytes(UTF_8));
        FutureTask<String> result = beginWiring(program);

        ClusterConfig owner = ClusterConfig.load(root.resolve("owner"));
        Address idle = FreePorts.onLoopback(1).getFirst();
        var settings = new NodeSettings(owner, idle, "machine", root.resolve("idle"), 1, false, false);
        try (var _ = NodeRunner.start(settings);
                var client = ClusterClient.connect(owner)) {
            InProcessCluster.await(() -> client.status().live().size() == 2);
            client.drain(idle, true);
            client.awaitDrained(idle);

            assertThat(result).isNotDone();
        } finally {
            result.cancel(true);
        }
    }

    private FutureTask<String> beginWiring(CheckedProgram program) throws Exception {
        var result = new FutureTask<>(() -> resultOf(Role.SUBMITTER, program, NO_JAR, hashes()));
        Thread.startVirtualThread(result);
        InProcessCluster.await(() -> result.isDone()
                || Thread.getAllStackTraces().keySet().stream()
                        .anyMatch(thread -> thread.getName().equals("rewire")));
        return result;
    }

    private String resultOf(Role role, CheckedProgram program, byte[] jar, Map<String, String> hashes)
            throws IOException {
        var _ = Authority.in(root.resolve("owner")).issue("ann", role, Duration.ofDays(1), root.resolve("ann"));
        try (var client = ClusterClient.connect(ClusterConfig.load(root.resolve("ann")))) {
            long run = client.submit("echo", program, jar, hashes);
            var _ = client.await(run, _ -> {}, _ -> {});
            return new String(client.fetch(client.results(run).getFirst()), UTF_8);
        }
    }

    private CheckedProgram check(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), new RandomAccessInput() {
            @Override
            public List<String> files() {
                return List.copyOf(files.keySet());
            }

            @Override
            public FileContent open(String file) {
                return FileContent.of(files.get(file));
            }
        });
    }

    private Map<String, String> hashes() {
        Map<String, String> hashes = new TreeMap<>();
        files.forEach((name, content) -> hashes.put(name, Sha256.of(content)));
        return hashes;
    }

    private static byte[] jarOf(CheckedProgram program) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .putValue("Idem-Program", program.originals().entryClass());

        var bytes = new ByteArrayOutputStream();
        try (var jar = new JarOutputStream(bytes, manifest)) {
            for (var file : program.originals().classFiles().entrySet()) {
                jar.putNextEntry(new JarEntry(file.getKey()));
                jar.write(file.getValue());
            }
        }
        return bytes.toByteArray();
    }

    private static byte[] zipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
