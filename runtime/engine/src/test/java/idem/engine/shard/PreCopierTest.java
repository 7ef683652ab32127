package idem.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A hub whose images are small, which has computed for a tenth of a second since its checkpoint. */
class PreCopierTest {
    private static final long MS = 1_000_000;
    private static final long REPLAY_NS = 100 * MS;
    private static final int IMAGE_BYTES = 100_000;

    private final Inflow inflow = new Inflow();
    private final PreCopier copier = copier();

    @Test
    void whatItWouldBeSentAgainCountsTowardsAnInterim() {
        copier.name(1, false);
        assertThat(copier.isDue(0, REPLAY_NS, 0, 1, false)).isFalse();

        inflow.count(100 << 20, true);

        assertThat(copier.isDue(0, REPLAY_NS, 0, 1, false)).isTrue();
    }

    @Test
    void aHandoverIsPricedByItsImageAlone() {
        inflow.count(100 << 20, true);

        assertThat(copier.moveStallNs(REPLAY_NS, IMAGE_BYTES, 0)).isBetween(MS, 20 * MS);
    }

    @Test
    void aMoveWhoseLogsAreTooLargeIsPricedAsARecovery() {
        inflow.count(100 << 20, true);

        assertThat(copier.moveStallNs(REPLAY_NS, IMAGE_BYTES, 32 << 20)).isGreaterThan(REPLAY_NS + 400 * MS);
    }

    /** Weighing needs nothing of the world but its tuning. */
    @SuppressWarnings("NullAway")
    private PreCopier copier() {
        var tuning = new Tuning(MS, 64, 4 << 20, false);
        var world = new ShardEnvironment(null, null, null, null, null, null, null, null, null, null, tuning, null);
        var made = new PreCopier(0, 2, world, null, new Checkpoints(0, world, null, null), inflow);
        made.observe(MS, IMAGE_BYTES);
        return made;
    }
}
