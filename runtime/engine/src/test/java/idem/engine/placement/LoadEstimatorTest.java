package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadEstimatorTest {
    private static final int NODES = 20;
    private static final long SECOND = 1_000_000_000;
    private static final int DAY_S = 86_400;
    private static final double CORES = 0.3;

    private final LoadEstimator estimator = new LoadEstimator(NODES);
    private final Random random = new Random(1);

    @Test
    void aDayOfVeryNoisyLoadsLeavesTheEstimatesTrue() {
        for (int second = 0; second < DAY_S; second++) {
            measure(0.7);
        }
        for (int second = 0; second < 100; second++) {
            measure(0);
        }

        for (int shard = 0; shard < NODES; shard++) {
            assertThat(estimator.coresOf(shard)).isBetween(0.9 * CORES, 1.1 * CORES);
        }
    }

    @Test
    void anIdleDayIsForgottenOnceWorkComes() {
        measure(0);
        List<LoadEstimator.Sample> idle =
                IntStream.range(0, NODES).mapToObj(node -> sample(node, 0)).toList();
        for (int second = 0; second < DAY_S; second++) {
            estimator.measure(idle, SECOND);
        }
        assertThat(estimator.coresOf(0)).isStrictlyBetween(0.0, 1e-6);

        measure(0);
        measure(0);
        assertThat(estimator.coresOf(0)).isBetween(0.9 * CORES, 1.1 * CORES);
    }

    /** Each node has one shard, whose steps cost more or less by a log-normal factor. */
    private void measure(double sigma) {
        estimator.measure(
                IntStream.range(0, NODES)
                        .mapToObj(node -> sample(node, CORES * Math.exp(sigma * random.nextGaussian())))
                        .toList(),
                SECOND);
    }

    private static LoadEstimator.Sample sample(int node, double cores) {
        long steps = cores > 0 ? 1_000 : 0;
        return new LoadEstimator.Sample(
                node, List.of(new ShardLoad(node, SECOND, (long) (cores * SECOND), 0, steps, 0, Traffic.NONE)));
    }
}
