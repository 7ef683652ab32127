package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.jam.Jam;
import idem.api.Program;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three node processes that are running {@link Jam}, as run 1, with all of its objects stopped. */
final class JammedCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    final LocalCluster nodes;
    final ClusterClient client;

    JammedCluster() throws IOException, InterruptedException {
        nodes = LocalCluster.start(3, NodeOptions.sharing(3).withHeapMiB(128).withCores(1));
        client = ClusterClient.connect(nodes.config());
        submit(Jam.class);
        eventually(() -> assertThat(status())
                .contains("for credit", "for the reply", "for a request", "faulty halted", "results: 1")
                .doesNotContain("did not answer"));
    }

    long submit(Class<? extends Program> program) throws IOException {
        return submit(client, program);
    }

    static long submit(ClusterClient client, Class<? extends Program> program) throws IOException {
        return client.submit(
                program.getSimpleName(),
                Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY),
                new byte[0],
                Map.of());
    }

    String status(Object... arguments) {
        Invocation status =
                Invocation.of(Stream.concat(Stream.of("status", "--cluster", nodes.folder()), Stream.of(arguments))
                        .toArray());
        assertThat(status.exitCode()).as(status.err()).isZero();
        return status.out();
    }

    /** Returns the place in {@link Jam} that ends with {@code comment}. */
    static String lineOf(String comment) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/java/com/example/jam/Jam.java"));
        return "Jam.java:"
                + IntStream.rangeClosed(1, lines.size())
                        .filter(line -> lines.get(line - 1).endsWith("// " + comment))
                        .findFirst()
                        .orElseThrow();
    }

    /** Repeats assertions until they hold. */
    static void eventually(Runnable assertions) throws InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                assertions.run();
                return;
            } catch (AssertionError notYet) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw notYet;
                }
                Thread.sleep(100);
            }
        }
    }

    @Override
    public void close() {
        client.close();
        nodes.close();
    }
}
