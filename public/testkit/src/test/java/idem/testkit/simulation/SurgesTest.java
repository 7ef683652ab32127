package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.examples.common.Sizes;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An object gives the engine as much as the node's heap, from a callback of the JDK's or from a loop. */
class SurgesTest {
    private static final int HEAP_BYTES = 8 << 20;

    enum Deed {
        SEND,
        APPEND,
        PUBLISH,
        START_TASK
    }

    @ParameterizedTest
    @EnumSource
    void aCallbackFailsItsRunWithTheCauseBeforeTheHeapIsFull(Deed deed) {
        Script script = script(deed, "callback=1");

        var _ = script.finish();

        assertThat(script.state().error())
                .contains("while running source at ", "SurgesTest.java", "can't be held back", "for loop");
    }

    @ParameterizedTest
    @EnumSource
    void aLoopFinishes(Deed deed) {
        Script script = script(deed, "callback=0");

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void smallTasksThatFitAreNotFailed() {
        Script script = script(Workload.sized(SmallTasks.class));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    public static final class SmallTasks implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("last");
            wiring.create("source", Floods.Source.class, () -> {
                        var futures = IntStream.range(0, HEAP_BYTES / 400)
                                .mapToObj(number -> Idem.task((Integer given) -> given + 1, number))
                                .toList();
                        results.publish("last", "" + futures.getLast().get());
                    })
                    .start();
        }
    }

    private static Script script(Deed deed, String place) {
        return script(Workload.sized(Surging.class, "deed=" + deed.ordinal(), place));
    }

    private static Script script(Workload workload) {
        return new Script(
                workload, new Conditions(3, 2, HostSettings.of(1, HEAP_BYTES), MS / 10, MS, MS, MS, SECOND, 0, 0));
    }

    public static final class Surging implements Program {
        private static final int BLOCK_BYTES = 32 << 10;
        private static final int BLOCKS = HEAP_BYTES / BLOCK_BYTES;

        public interface Sink {
            void put(byte[] block);
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "deed", "callback");
            Sink sink = wiring.create("sink", Sink.class, _ -> {});
            var source = new Source(
                    Deed.values()[sizes.get("deed", 0, 0)],
                    sizes.get("callback", 0, 0) == 1,
                    sink,
                    wiring.publisher("*"),
                    new Random(1));
            wiring.create("source", Floods.Source.class, source).start();
        }

        private record Source(Deed deed, boolean inCallback, Sink sink, Publisher results, Random noise)
                implements Floods.Source {
            @Override
            public void start() {
                int sum =
                        inCallback ? IntStream.range(0, BLOCKS).map(this::give).sum() : 0;
                for (int number = 0; number < BLOCKS && !inCallback; number++) {
                    sum += give(number);
                }
                results.publish("all", "" + sum);
            }

            private int give(int number) {
                byte[] block = new byte[BLOCK_BYTES];
                noise.nextBytes(block);
                switch (deed) {
                    case SEND -> sink.put(block);
                    case APPEND -> results.append("all", block);
                    case PUBLISH -> results.publish("block-" + number, block);
                    case START_TASK -> {
                        var _ = Idem.task((byte[] given) -> given.length, block);
                    }
                }
                return number;
            }
        }
    }
}
