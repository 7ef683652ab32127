package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.KeptConnections;
import idem.cluster.ledger.RunSerials;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.RunSerial;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What spares a small run its waits. */
class SmallRunsTest {
    @TempDir
    Path root;

    public static final class Greeting implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("word");
            wiring.create("greeter", Runnable.class, () -> results.publish("word", "hello"))
                    .run();
        }
    }

    @Test
    void anOutlineDescribesOnlyTheRunsThatAreNamed() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var program = Verifier.check(ProgramSource.ofClass(Greeting.class), MemoryInput.EMPTY);
            List<RunSerial> serials = new ArrayList<>();
            for (int run = 0; run < 3; run++) {
                cluster.client.await(
                        cluster.client.submit("greeting", program, new byte[1], Map.of()), _ -> {}, _ -> {});
                serials.add(cluster.client.latestSerial());
            }
            List<String> all = cluster.client.status().runs().stream()
                    .map(RunStatus::identity)
                    .toList();

            ClusterStatus outline = cluster.client.outline("1", all.getLast(), "no such key");

            assertThat(outline.runs()).map(RunStatus::identity).containsExactly(all.getFirst(), all.getLast());
            assertThat(outline.runs()).allMatch(run -> run.results() == 1);
            assertThat(outline.keptRuns().countBeyond(RunSerials.NONE)).isEqualTo(all.size());
            assertThat(serials).doesNotHaveDuplicates().allMatch(outline.keptRuns()::contains);
        }
    }

    @Test
    void aClientGoesOnWithTheLastOnesConnectionsWhileItsLeaderAnswers() throws Exception {
        var connections = new KeptConnections(1);
        try (var cluster = new InProcessCluster(root, 1)) {
            try (var first = ClusterClient.connect(cluster.config, ClusterClient.USUAL_PATIENCE, connections)) {
                assertThat(first.resumedWith()).isEmpty();
                assertThat(first.outline().live()).hasSize(1);
            }
            try (var second = ClusterClient.connect(cluster.config, ClusterClient.USUAL_PATIENCE, connections)) {
                assertThat(second.resumedWith()).contains(cluster.addresses().getFirst());
                assertThat(second.outline().live()).hasSize(1);
            }
            cluster.node(cluster.addresses().getFirst()).close();
            try (var third = ClusterClient.connect(cluster.config, ClusterClient.USUAL_PATIENCE, connections)) {
                assertThat(third.resumedWith()).isEmpty();
            }
        }
    }
}
