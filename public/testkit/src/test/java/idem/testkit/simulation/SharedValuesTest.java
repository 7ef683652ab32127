package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.engine.snapshot.Paging;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What objects share stays one object through checkpoints and restores, and nothing else comes to be shared. */
class SharedValuesTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 60);
    private static final int SKIPPED = Integer.getInteger("idem.skip", 0);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final long MIB = 1 << 20;

    /** Every other schedule has small states count as large. */
    @Test
    void sharedPartsAndPrivateCopiesSurviveAnySchedule() {
        Subject subject = Workload.sized(Atlases.class).subject();
        Campaign campaign = Campaign.run(
                seed -> {
                    Conditions drawn = Conditions.draw(new Dice(seed));
                    var paging = seed % 2 == 0 ? Paging.on(1) : new Paging((int) (seed % 40), 1);
                    return Simulation.run(
                            subject, drawn.with(drawn.settings().tuning().with(paging)), seed);
                },
                SKIPPED,
                SCHEDULES,
                THREADS);

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    /** The lists of the 60 policies take 3 MiB in all. */
    @Test
    @OpenBug(name = "small-shared-parts-are-copied", symptom = "bytes on the fullest node")
    void smallRecordsThatObjectsPickFromASharedListAreNotCopiedForEach() {
        var script = new Script(Workload.sized(Catalogues.class, "events=10000", "picked=10000"), 1, 3);
        script.runUntil(() -> script.state().committedEpoch() > 2);

        assertThat(Footprint.bytesOnFullestNode(script.cluster))
                .as("bytes on the fullest node")
                .isLessThan(10 * MIB);
    }

    /** An edition takes about a MiB. The first checkpoint borrows its parts, and the third stores them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void partsOfEveryKindAreStillSharedAfterARestore(int epochs) {
        var script = new Script(
                Workload.sized(Atlases.class, "readers=80", "editions=1", "days=" + 200 * (epochs + 1), "scale=50"),
                1,
                3);
        script.runUntil(() -> script.state().committedEpoch() >= epochs);

        script.restart(script.machineOf("reader-0"));
        script.runUntil(() -> script.count("shards_restored") >= 3);
        script.runUntilSaved(script.state().results().size() + 3);

        assertThat(Footprint.bytesOnFullestNode(script.cluster))
                .as("bytes on the fullest node")
                .isLessThan(15 * MIB);
        assertThat(script.finish().violations()).isEmpty();
    }
}
