package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A short run, and the check of what it saved. */
final class Squares {
    private static final int RESULTS = 3;
    private static final CheckedProgram CHECKED =
            Verifier.check(ProgramSource.ofClass(Publishing.class), MemoryInput.EMPTY);

    public interface Task {
        void start();
    }

    public static final class Publishing implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("square-*");
            wiring.create("publisher", Task.class, () -> {
                        for (int i = 0; i < RESULTS; i++) {
                            results.publish("square-" + i, Integer.toString(i * i));
                        }
                    })
                    .start();
        }
    }

    private Squares() {}

    static long submit(ClusterClient client) {
        return client.submit("squares", CHECKED, new byte[] {1, 2, 3}, Map.of());
    }

    static void awaitEnd(ClusterClient client, long run) {
        long startNs = System.nanoTime();
        RunStatus end = client.await(
                run,
                _ -> {},
                status -> assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                        .as("the time taken by %s", status)
                        .isLessThan(Site.PATIENCE));
        assertThat(end.phase()).as(end.error()).isEqualTo(Phase.FINISHED);
    }

    static void assertSaved(ClusterClient client, long run) {
        List<SavedResult> results = client.results(run);
        assertThat(results)
                .map(SavedResult::name)
                .containsExactlyElementsOf(
                        IntStream.range(0, RESULTS).mapToObj(i -> "square-" + i).toList());
        for (int i = 0; i < RESULTS; i++) {
            assertThat(client.fetch(results.get(i).blob())).asString().isEqualTo(Integer.toString(i * i));
        }
    }

    static long run(ClusterClient client) {
        long run = submit(client);
        awaitEnd(client, run);
        return run;
    }
}
