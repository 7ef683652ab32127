package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The inner loop has no poll, and a whole quantum of the outer one's would take minutes. */
class NestedLoopTest {
    public static final class Grinder implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("round-*");
            wiring.create("grinder", RunsTest.Task.class, () -> {
                        long state = 1;
                        for (int round = 0; round < 1_000; round++) {
                            for (int i = 0; i < 600_000_000; i++) {
                                state = (state ^ state >>> 29) * 0x9E3779B97F4A7C15L + i;
                            }
                            results.publish("round-" + round, state + "\n");
                        }
                    })
                    .start();
        }
    }

    @Test
    void resultsAreSavedWhileItRuns(@TempDir Path root) throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var program = Verifier.check(ProgramSource.ofClass(Grinder.class), MemoryInput.EMPTY);
            long run = cluster.client.submit("grinder", program, new byte[1], Map.of());

            InProcessCluster.await(() -> !cluster.client.results(run).isEmpty());

            assertThat(cluster.client.results(run)).hasSizeLessThan(100);
            cluster.client.cancel(run);
        }
    }
}
