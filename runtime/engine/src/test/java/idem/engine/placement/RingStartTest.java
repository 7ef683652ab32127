package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.engine.plan.Submission;
import idem.engine.ports.ClusterScale;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ring on many nodes of one core each, from its submission on. */
class RingStartTest {
    private static final int NODES = 50;
    private final Submission submission = Submission.of(
            Verifier.check(ProgramSource.ofClass(Relay.class), MemoryInput.ofText(Map.of())),
            NODES,
            NODES,
            _ -> {},
            TreeMap::new);

    public static final class Relay implements Program {
        private static final int RUNNERS = 24;

        private record Runner(Runnable next) implements Runnable {
            @Override
            public void run() {
                next.run();
            }
        }

        @Override
        public void wire(Wiring wiring) {
            List<Runnable> ring = new ArrayList<>();
            for (int i = 0; i < RUNNERS; i++) {
                ring.add(wiring.declare("runner-" + i, Runnable.class));
            }
            for (int i = 0; i < RUNNERS; i++) {
                wiring.define(ring.get(i), new Runner(ring.get((i + 1) % RUNNERS)));
            }
            ring.getFirst().run();
        }
    }

    @Test
    void itStartsOnOneNodeWithTheShardsForItsChildrenAndStaysThere() {
        var run = new ModelRun(NODES, submission.shards(), 1e-4, submission.line());
        run.hopSeconds = 0.005;
        run.byChance = true;
        assertThat(run.shardsOn(run.owners[0])).isEqualTo(submission.shards());
        run.run(60);
        assertThat(run.moves).isZero();
    }

    @Test
    void itIsSpreadIfItsTurnsAreLongAndCanOverlap() {
        var run = new ModelRun(NODES, submission.shards(), 0.05, submission.line());
        run.run(15);
        assertThat(IntStream.of(run.owners).distinct().count()).isGreaterThan(NODES / 2);
    }

    @Test
    void differentRunsStartOnDifferentNodesAndSpareTheVoters() {
        var members = ModelRun.members(NODES);
        var rebalancer = new Rebalancer(submission.line(), submission.shards(), members, ClusterScale.SMALL, 0);
        assertThat(IntStream.range(0, 10)
                        .map(lot -> rebalancer.start(members, lot).get(0))
                        .distinct())
                .hasSize(10)
                .noneMatch(node -> members.get(node).voter());
    }
}
