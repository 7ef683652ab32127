package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A short run, and the check of what it saved. Each run's results are its own, so that none makes up for another's. */
final class Squares {
    /** From 65 on, the results are in a pack. It is set before the first run, if at all. */
    static volatile int resultsPerRun = 3;

    private static final Map<Integer, CheckedProgram> BY_RUN = new ConcurrentHashMap<>();

    public interface Task {
        void start();
    }

    public static final class Publishing implements Program {
        @Override
        public void wire(Wiring wiring) {
            int run = wiring.input().bytes("run")[0];
            int count = wiring.input().bytes("run")[1];
            Publisher results = wiring.publisher("square-*");
            wiring.create("publisher", Task.class, () -> {
                        for (int i = 0; i < count; i++) {
                            results.publish("square-" + i, run + ": " + i * i);
                        }
                    })
                    .start();
        }
    }

    private Squares() {}

    static long submit(Site site) {
        CheckedProgram program = BY_RUN.computeIfAbsent(
                site.status().runs().size() + 1,
                run -> Verifier.check(
                        ProgramSource.ofClass(Publishing.class),
                        new MemoryInput(Map.of("run", new byte[] {run.byteValue(), (byte) resultsPerRun}))));
        return site.client.submit("squares", program, new byte[] {1, 2, 3}, Map.of());
    }

    /** Submits it again for as long as it is refused for lack of space. */
    static void run(Site site) throws InterruptedException {
        site.await(_ -> isAccepted(site));
        awaitAll(site);
    }

    static void assertAllSaved(Site site) throws InterruptedException {
        awaitAll(site);
        for (RunStatus run : site.status().runs()) {
            assertThat(run.phase()).as(run.error()).isEqualTo(Phase.FINISHED);
            assertSaved(site.client, run.id());
        }
    }

    private static void assertSaved(ClusterClient client, long run) {
        List<SavedResult> results = client.results(run);
        assertThat(results)
                .map(SavedResult::name)
                .containsExactlyElementsOf(IntStream.range(0, resultsPerRun)
                        .mapToObj(i -> "square-" + i)
                        .toList());
        for (int i = 0; i < resultsPerRun; i++) {
            assertThat(client.fetch(results.get(i))).asString().isEqualTo(run + ": " + i * i);
        }
    }

    private static void awaitAll(Site site) throws InterruptedException {
        site.await(status -> status.runs().stream().noneMatch(run -> run.phase() == Phase.RUNNING));
    }

    private static boolean isAccepted(Site site) {
        try {
            submit(site);
            return true;
        } catch (ClusterException refused) {
            assertThat(refused).hasMessageContaining("free some space");
            return false;
        }
    }
}
