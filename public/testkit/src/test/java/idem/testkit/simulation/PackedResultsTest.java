package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Small results share blobs, and keep every promise that they kept alone. */
class PackedResultsTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 100);
    private static final int SLIPS = 300;

    @Test
    void everyScheduleKeepsEveryPromise() {
        Campaign campaign = Campaign.run(Clerks.workload().subject(), Integer.getInteger("idem.skip", 0), SCHEDULES, 3);

        assertThat(campaign.failures())
                .as(() -> campaign.describeFailure(seed -> "seed " + seed))
                .isEmpty();
    }

    @Test
    void packsThatAreShortOfCopiesAreStoredAgain() {
        Script script = new Script(Clerks.workload(), 5, 3);
        Set<String> refused = new HashSet<>();
        script.cluster.lacksCopies = result -> refused.add(result.firstChunk().sha256());

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().recoveries()).isZero();
        assertThat(script.state().resultBlobs().distinct().count())
                .isLessThan(script.state().results().size() / 2);
    }

    @Test
    void withheldPacksThatOnlyTheStoreHasOutliveTheirShardsNodeAndAreStoredAgain() {
        var conditions =
                new Conditions(6, 4, new HostSettings(1, 64 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0);
        Script script = new Script(Workload.sized(Press.class), conditions).withoutCheckpoints();
        script.runUntilSaved(1);
        script.cluster.crash(script.machineOf("thinker"));
        script.move("marker", script.nodeWithout("thinker", "printer", "idler"), RunCommand.Cause.PLACEMENT);
        script.cluster.lost = _ -> false;
        long untilNs = script.cluster.timeline.nowNs() + 3600 * MS;
        script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
        script.runUntil(() -> script.state().committedEpoch() > 0);
        assertThat(script.state().results()).hasSize(1);
        Set<String> refused = new HashSet<>();
        script.cluster.lacksCopies = result -> refused.add(result.firstChunk().sha256());

        script.restart(script.machineOf("printer"));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().results()).hasSize(SLIPS + 1);
        assertThat(script.state().results().reversed().get(SLIPS / 3)).matches(SavedResult::isPacked);
    }

    /** The printer publishes more than a shard holds in memory while the thinker replays. That waits, since its mark comes from another replay. */
    public static final class Press implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher slips = wiring.publisher("slip-*");
            WithheldResultsTest.Press.Marker marker = wiring.create(
                    "marker", WithheldResultsTest.Press.Marker.class, word -> Future.of(spin(word, 1_500_000)));
            WithheldResultsTest.Press.Printer printer =
                    wiring.create("printer", WithheldResultsTest.Press.Printer.class, word -> {
                        slips.publish("slip-title", "" + word);
                        byte mark = (byte) (marker.markOf(word).get() | 1);
                        for (int slip = 0; slip < SLIPS; slip++) {
                            byte[] content = new byte[40_000];
                            content[slip] = mark;
                            slips.publish("slip-" + slip, content);
                        }
                    });
            wiring.create("thinker", Floods.Source.class, () -> printer.print(spin(1, 3_000_000)))
                    .start();
            wiring.create("idler", Floods.Source.class, () -> {
                        var _ = spin(2, 12_000_000);
                    })
                    .start();
        }

        private static long spin(long seed, int turns) {
            long value = seed;
            for (long turn = 0; turn < turns; turn++) {
                for (int i = 0; i < 2; i++) {
                    value = 31 * value + i;
                }
            }
            return value;
        }
    }
}
