package idem.testkit.simulation;

import static idem.testkit.simulation.Patch.hook;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;

/** A run finishes only if all that came was served, and all that was published was saved. */
public class AuditedEndTest {
    private static final String BLOCK_QUEUE = "idem/engine/channels/BlockQueue";

    @Test
    void lookingAtQueuesNeedsNoMemoryAndLosesNoRequest() throws Exception {
        Patch starved = Patch.prologue("idem/engine/blocks/Blocks", "allocate", hook("noMemoryForLooking"));
        assertThat(run("lookAtQueues", starved)).isEmpty();
    }

    @Test
    void requestsThatVanishFromAQueueFailTheRun() throws Exception {
        Patch forgetsTheRest = Patch.prologue(
                BLOCK_QUEUE,
                "dropHead",
                Patch.load(0),
                Patch.load(0),
                Patch.field(BLOCK_QUEUE, "head", "J"),
                new FieldInsnNode(Opcodes.PUTFIELD, BLOCK_QUEUE, "tail", "J"));
        assertThat(run("lookAtQueues", forgetsTheRest))
                .singleElement()
                .asString()
                .contains("came, and were never served");
    }

    @Test
    void resultsThatAreNeverSavedFailTheRun() throws Exception {
        assertThat(run("lookAtQueues", Patch.emptied("idem/engine/shard/Results", "queue")))
                .singleElement()
                .asString()
                .contains("results that objects had published were not the 0 that were saved");
    }

    public static List<String> lookAtQueues() {
        var script = new Script(Workload.sized(Backlogged.class), 3, 2);
        for (int look = 0; look < 20; look++) {
            for (Node node : script.cluster.nodes) {
                var _ = node.host.inspect();
            }
            long untilNs = script.cluster.timeline.nowNs() + 100 * Timeline.MS;
            while (script.cluster.timeline.nowNs() < untilNs) {
                script.cluster.timeline.step();
            }
        }
        return script.finish().violations().stream().map(Violation::toString).toList();
    }

    private static List<String> run(String trial, Patch... patches) throws Exception {
        return PatchedIdem.run(List.of(patches), AuditedEndTest.class, trial);
    }

    /** A source that is far quicker than its sink. */
    public static final class Backlogged implements Program {
        private static final int REQUESTS = 20_000;

        public interface Step {
            void take(long value);
        }

        @Override
        public void wire(Wiring wiring) {
            Step sink = wiring.create("sink", Step.class, new Sink(wiring.publisher("sum")));
            wiring.create("source", Step.class, count -> {
                        for (long value = 0; value < count; value++) {
                            sink.take(value);
                        }
                    })
                    .take(REQUESTS);
        }

        private static final class Sink implements Step {
            private final Publisher results;
            private long sum;

            Sink(Publisher results) {
                this.results = results;
            }

            @Override
            public void take(long value) {
                for (int i = 0; i < 100; i++) {
                    for (int k = 0; k < 2; k++) {
                        sum = 31 * sum + value;
                    }
                }
                if (value == REQUESTS - 1) {
                    results.publish("sum", Long.toString(sum));
                }
            }
        }
    }
}
