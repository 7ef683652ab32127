package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.protocol.Direction;
import idem.engine.wire.PacketKind;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node is lost while checkpoints are being taken, and then every shard is restored from what the survivors commit. */
class PartialCommitTest {
    private static final int MACHINES = 8;
    private static final int LOSSES = 12;

    static Stream<Workload> workloads() {
        return Stream.of(
                Workload.sized(Stencil.class, "width=4", "height=4", "steps=3000", "report_every=150"),
                Workload.sized(Scenarios.class, "portfolios=12", "instruments=400", "days=60"));
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void theRunGoesOnFromAPartialCommit(Workload workload) {
        var script = new Script(workload, MACHINES, 2 * MACHINES);
        Cluster cluster = script.cluster;
        var calledEpoch = new AtomicInteger();
        cluster.lost = packet -> {
            if (PacketKind.of(packet) == PacketKind.DIRECTION
                    && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View view
                    && view.standing().checkpointWanted()) {
                calledEpoch.set(view.standing().epoch());
            }
            return false;
        };

        for (int loss = 0; loss < LOSSES; loss++) {
            if (!script.reaches(
                    () -> calledEpoch.get() == script.state().course().epoch())) {
                break;
            }
            // Each loss finds the checkpoints at a later stage.
            long atNs = cluster.timeline.nowNs() + loss * Timeline.MS;
            Machine victim = cluster.nodes.get(script.state()
                            .ownerOf(loss % script.state().course().shards().size()))
                    .machine;
            var _ = script.reaches(() -> cluster.timeline.nowNs() >= atNs);
            script.restart(victim);
            int epoch = calledEpoch.get();
            var _ = script.reaches(() -> script.state().committedEpoch() >= epoch);
            cluster.machines.forEach(script::restart);
        }

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("epochs committed without a lost node"))
                .isGreaterThanOrEqualTo(LOSSES / 3);
    }
}
