package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.host.UncommittedBudget;
import idem.examples.common.Scramble;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each run has a simulated cluster of its own, but the hosts of their printers are on one node, as far as memory goes. */
class SharedNodeTest {
    private static final long LIMIT_BYTES = 8 << 20;

    private final UncommittedBudget uncommittedBudget = new UncommittedBudget();

    @Test
    void runsThatCannotCommitHaveOneLimitBetweenThem() {
        List<Script> scripts = Stream.generate(this::printing).limit(5).toList();

        scripts.forEach(SharedNodeTest::pauseTheOtherNodes);

        assertThat(scripts.stream()
                        .mapToLong(script -> Footprint.bytesOnFullestNode(script.cluster))
                        .sum())
                .isLessThan(LIMIT_BYTES);
        for (Script script : scripts) {
            script.cluster.nodes.stream().filter(Node::isPaused).forEach(Node::resume);
            GatheringTest.assertFinishes(script);
        }
    }

    @Test
    void aRunGoesOnBesideOneThatHasTakenItAll() {
        Script stuck = printing();
        pauseTheOtherNodes(stuck);
        assertThat(Footprint.bytesOnFullestNode(stuck.cluster)).isGreaterThan(LIMIT_BYTES / 4);

        GatheringTest.assertFinishes(printing());
    }

    /** One run can't take the part that is meant for images, but the next can. */
    @Test
    void andBesideSeveral() {
        for (int stuck = 0; stuck < 3; stuck++) {
            pauseTheOtherNodes(printing());
        }

        GatheringTest.assertFinishes(printing());
    }

    private Script printing() {
        var settings = new HostSettings(1, LIMIT_BYTES, Script.TUNING);
        var script = new Script(
                Workload.sized(Printer.class), new Conditions(3, 1, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));
        script.runUntilSaved(1);
        script.machineOf("printer").node.host.join(uncommittedBudget);
        return script;
    }

    private static void pauseTheOtherNodes(Script script) {
        Node printer = script.machineOf("printer").node;
        script.cluster.nodes.stream().filter(node -> !node.equals(printer)).forEach(Node::pause);
        Timeline timeline = script.cluster.timeline;
        for (long untilNs = timeline.nowNs() + 5 * SECOND; timeline.nowNs() < untilNs; ) {
            timeline.step();
        }
    }

    /** Keeps nothing, and publishes 15 MiB. */
    public static final class Printer implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("page-*");
            wiring.create("printer", Floods.Source.class, () -> {
                        long word = 0;
                        for (int page = 0; page < 120; page++) {
                            for (int line = 0; line < 2000; line++) {
                                for (int round = 0; round < 2; round++) {
                                    word = Scramble.mix(word + line);
                                }
                            }
                            results.publish("page-" + page, filled(word));
                        }
                    })
                    .start();
        }

        private static byte[] filled(long word) {
            byte[] page = new byte[128 << 10];
            page[0] = (byte) word;
            return page;
        }
    }
}
