package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.store.RetentionClass;
import idem.cluster.transport.ClusterConfig;
import idem.engine.run.SavedResult;
import idem.engine.shard.Tuning;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Clerks;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Noise;
import idem.testkit.simulation.Scribes;
import idem.testkit.simulation.Subject;
import org.junit.jupiter.api.Test;

/** Random schedules of faults on whole nodes, while results are written in pieces, or packed together. */
class ChunkedResultsTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 40);

    @Test
    void everyScheduleKeepsEveryPromise() {
        Subject subject = Scribes.workload().subject();

        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.run(subject, 0, seed), Integer.getInteger("idem.skip", 0), SCHEDULES, 3);

        assertThat(campaign.failures())
                .as(() -> campaign.describeFailure(seed -> "seed " + seed))
                .isEmpty();
        assertThat(campaign.coverage().of("records of chunks")).isGreaterThan(SCHEDULES);
    }

    @Test
    void soDoesEveryScheduleWithResultsInPacks() {
        Subject subject = Clerks.workload().subject();

        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.run(subject, 0, seed), Integer.getInteger("idem.skip", 0), SCHEDULES / 2, 3);

        assertThat(campaign.failures())
                .as(() -> campaign.describeFailure(seed -> "seed " + seed))
                .isEmpty();
    }

    /** With {@code -Didem.chunks=20000}, disks also rest between surveys for longer than the least time. */
    @Test
    void aResultOfManyChunksOutlivesItsWriterAndIsRepaired() {
        int chunks = Integer.getInteger("idem.chunks", 2_000);
        Conditions standard = Conditions.standard(3);
        Conditions small = standard.with(new Tuning(standard.settings().tuning().sliceNs(), 64, 1 << 10, false));
        var simulation = new ClusterSimulation(
                Noise.of(1, chunks / 100, 100 << 10).subject(), small, ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        simulation.start();
        simulation.await(
                "half of the chunks were not recorded",
                seconds(600),
                () -> world.history
                        .run()
                        .filter(run -> run.openChunks().size() > chunks / 2)
                        .isPresent());
        world.servers.forEach(server -> world.kill(server, true));
        world.servers.forEach(world::boot);

        assertThat(simulation.finish(() -> true).violations()).isEmpty();
        SavedResult result = simulation.client.results.getFirst();
        assertThat(result.chunks()).hasSize(chunks);

        String last = result.chunks().getLast().sha256();
        world.servers.getFirst().disk.blobs.remove(new ModelDisk.Copy(last, new RetentionClass.Durable()));
        assertThat(simulation.holdsWithin(seconds(15), () -> world.copiesOf(last) == 3))
                .isTrue();
    }
}
