package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.run.RunCommand;
import idem.engine.trace.Setback;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** On sound machines, results that wait for a replay neither fill a node nor wait for longer than it takes. */
class WithheldResultsTest {
    private static final int PAGES = 40;
    private static final int PAGE_BYTES = 1 << 20;

    private final Script script = new Script(
                    Workload.sized(Press.class),
                    new Conditions(
                            6, 4, new HostSettings(1, 4 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0))
            .withoutCheckpoints();

    @Test
    void theyAreLeftToTheStoreAndSavedWhileTheRunIsStillBusy() {
        long most = withhold();

        script.runUntilSaved(PAGES + 1);
        long savedNs = script.cluster.timeline.nowNs();

        assertThat(script.finish().violations()).isEmpty();
        assertThat(most).isLessThan((long) PAGES * PAGE_BYTES / 2);
        assertThat(savedNs).isLessThan(script.cluster.timeline.nowNs() - 2 * SECOND);
    }

    @Test
    void theTraceSaysForHowLong() {
        var _ = withhold();

        script.runUntilSaved(PAGES + 1);

        assertThat(script.state().trace().setbacks())
                .singleElement()
                .matches(setback -> setback.kind() == Setback.Kind.WITHHELD && setback.lengthUs() > 200_000);
    }

    @Test
    void theyOutliveTheirShardsNode() {
        var _ = withhold();
        script.runUntil(() -> script.state().committedEpoch() > 0);
        assertThat(script.state().results()).hasSize(1);

        script.restart(script.machineOf("printer"));

        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void theyAreFetchedAndStoredAgainIfTooFewCopiesAreLeft() {
        var _ = withhold();
        Set<String> refused = new HashSet<>();
        script.cluster.lacksCopies = result -> refused.add(result.name());

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().recoveries()).isEqualTo(1);
    }

    @Test
    void oneThatIsLostIsComputedAgain() {
        var _ = withhold();
        script.cluster.lacksCopies = result -> {
            boolean lost = result.name().equals("page-30") && script.state().recoveries() == 1;
            for (Machine machine : script.cluster.machines) {
                var _ = machine.disk.delete(copy -> lost && copy.sha256().equals(result.sha256()));
            }
            return lost;
        };

        assertThat(script.finish().violations()).singleElement().asString().contains("every shard started afresh");
        assertThat(script.state().results()).hasSize(PAGES + 1);
    }

    @Test
    void resultsGoOnComingWhileABusyShardsNodeIsKilledEveryThreeSeconds() {
        var ticking = new Script(Workload.sized(Ticker.class), 5, 3);
        ticking.runUntilSaved(1);
        for (int kill = 0; kill < 6; kill++) {
            int before = ticking.state().results().size();
            killTheTalker(ticking);
            assertThat(ticking.state().results().size()).isGreaterThan(before);
        }
        assertThat(ticking.finish().violations()).isEmpty();
    }

    @Test
    void aReplayThatIsLongerThanTheTimeBetweenKillsStillCatchesUp() {
        assertThat(savesUnderSteadyKills(true, true)).isTrue();
    }

    @Test
    void othersResultsAreSavedThoughNoEpochFitsBetweenTwoKills() {
        assertThat(savesUnderSteadyKills(false, false))
                .as("the ticker's results")
                .isTrue();
    }

    @Test
    @OpenBug(name = "replays-wait-for-the-slowest", symptom = "the ticker's results")
    void soAreThoseOfAShardThatWasRecoveredOnceMeanwhile() {
        assertThat(savesUnderSteadyKills(false, true))
                .as("the ticker's results")
                .isTrue();
    }

    @Test
    void aReplaysResultsAreSavedThoughOtherShardsNeverStopSaving() {
        var chorus = new Script(Workload.sized(Chorus.class), 7, 5).withoutCheckpoints();
        chorus.runUntil(() -> savedOf(chorus, "voice-0") > 20);
        chorus.move("voice-0", chorus.machineOf("voice-0").node, RunCommand.Cause.PLACEMENT);
        long before = savedOf(chorus, "voice-0");

        chorus.runUntil(() -> savedOf(chorus, "voice-0") > before);

        assertThat(savedOf(chorus, "voice-4")).isLessThan(Chorus.NOTES / 2);
        chorus.cluster.lost = _ -> false;
        assertThat(chorus.finish().violations()).isEmpty();
    }

    private static long savedOf(Script script, String object) {
        return script.state().results().stream()
                .filter(result -> result.name().startsWith(object))
                .count();
    }

    /** The talker has over ten seconds to replay when the kills begin. */
    private static boolean savesUnderSteadyKills(boolean epochsFit, boolean tickerReplays) {
        var ticking = new Script(Workload.sized(Ticker.class), 7, 3).withoutCheckpoints();
        ticking.runUntil(() -> ticking.cluster.timeline.nowNs() > 15 * SECOND);
        if (epochsFit) {
            ticking.cluster.lost = _ -> false;
        }
        killTheTalker(ticking);
        if (tickerReplays) {
            ticking.move("ticker", ticking.machineOf("ticker").node, RunCommand.Cause.PLACEMENT);
        }
        int before = ticking.state().results().size();
        for (int kill = 0; kill < 20 && ticking.state().results().size() == before; kill++) {
            killTheTalker(ticking);
        }
        boolean saves = ticking.state().results().size() > before;
        ticking.cluster.lost = _ -> false;
        assertThat(ticking.finish().violations()).isEmpty();
        return saves;
    }

    private static void killTheTalker(Script ticking) {
        long untilNs = ticking.cluster.timeline.nowNs() + 3 * SECOND;
        ticking.restart(ticking.machineOf("talker"));
        ticking.runUntil(() -> ticking.cluster.timeline.nowNs() >= untilNs);
    }

    /**
     * Has the printer publish all its pages while the thinker replays, and returns by how much that filled any node. They wait for
     * that since their mark comes from another replay.
     */
    private long withhold() {
        script.runUntilSaved(1);
        assertThat(script.machineOf("thinker")).isNotSameAs(script.machineOf("printer"));
        long before = Footprint.bytesOnFullestNode(script.cluster);
        script.cluster.crash(script.machineOf("thinker"));
        script.move("marker", script.nodeWithout("thinker", "printer", "idler"), RunCommand.Cause.PLACEMENT);
        script.cluster.lost = _ -> false;
        long most = 0;
        for (int look = 0; look < 12; look++) {
            long untilNs = script.cluster.timeline.nowNs() + 300 * MS;
            script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
            most = Math.max(most, Footprint.bytesOnFullestNode(script.cluster));
        }
        assertThat(script.state().results().size()).isEqualTo(1);
        assertThat(most - before).as("the pages that wait").isGreaterThan(PAGE_BYTES / 2);
        return most - before;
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

    /** A ticker publishes by itself, while a talker keeps a listener busy. */
    public static final class Ticker implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher ticks = wiring.publisher("tick-*");
            Press.Printer listener = wiring.create("listener", Press.Printer.class, _ -> {});
            wiring.create("talker", Floods.Source.class, () -> {
                        for (int word = 0; word < 300; word++) {
                            listener.print(spin(word, 100_000));
                        }
                    })
                    .start();
            wiring.create("ticker", Floods.Source.class, () -> {
                        for (int tick = 0; tick < 300; tick++) {
                            ticks.publish("tick-" + tick, "" + spin(tick, 100_000));
                        }
                    })
                    .start();
        }
    }

    /** Each of five objects publishes faster than its results can be saved one by one. */
    public static final class Chorus implements Program {
        static final int NOTES = 1000;

        @Override
        public void wire(Wiring wiring) {
            for (int voice = 0; voice < 5; voice++) {
                String name = "voice-" + voice;
                Publisher notes = wiring.publisher(name + "-*");
                wiring.create(name, Floods.Source.class, () -> {
                            for (int note = 0; note < NOTES; note++) {
                                notes.publish(name + "-" + note, "" + spin(note, 1_000));
                            }
                        })
                        .start();
            }
        }
    }

    public static final class Press implements Program {
        public interface Printer {
            void print(long word);
        }

        public interface Marker {
            Future<Long> markOf(long word);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher pages = wiring.publisher("page-*");
            Marker marker = wiring.create("marker", Marker.class, word -> Future.of(spin(word, 1_500_000)));
            Printer printer = wiring.create("printer", Printer.class, word -> {
                pages.publish("page-title", "" + word);
                byte mark = marker.markOf(word).get().byteValue();
                for (int page = 0; page < PAGES; page++) {
                    byte[] content = new byte[PAGE_BYTES];
                    content[page] = (byte) (spin(mark, 2_000) | 1);
                    pages.publish("page-" + page, content);
                }
            });
            wiring.create("thinker", Floods.Source.class, () -> printer.print(spin(1, 3_000_000)))
                    .start();
            wiring.create("idler", Floods.Source.class, () -> {
                        var _ = spin(2, 12_000_000);
                    })
                    .start();
        }
    }
}
