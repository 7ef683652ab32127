package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.wire.PacketKind;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each large value holds the future of the next, and takes several idle epochs to reach its reader. */
class SlowValuesTest {
    private static final int CHUNKS = 3;

    public static final class Chain implements Program {
        public record Chunk(long[] numbers, Optional<Future<Chunk>> next) {}

        public interface Maker {
            Future<Chunk> chunk(int seed, Optional<Future<Chunk>> next);
        }

        public interface Reader {
            void read(Future<Chunk> head);
        }

        public interface Boss {
            void start();
        }

        @Override
        public void wire(Wiring wiring) {
            Maker maker = wiring.create("maker", Maker.class, (seed, next) -> {
                long[] numbers = new long[10_000];
                Arrays.fill(numbers, seed);
                return Future.of(new Chunk(numbers, next));
            });
            Publisher results = wiring.publisher("sum");
            Reader reader = wiring.create("reader", Reader.class, head -> {
                long sum = 0;
                for (Optional<Future<Chunk>> next = Optional.of(head);
                        next.isPresent();
                        next = next.get().get().next()) {
                    sum += next.get().get().numbers()[0];
                }
                results.publish("sum", sum + "\n");
            });
            wiring.create("boss", Boss.class, () -> {
                        Future<Chunk> head = maker.chunk(1, Optional.empty());
                        for (int i = 2; i <= CHUNKS; i++) {
                            head = maker.chunk(i, Optional.of(head));
                        }
                        var _ = head.get();
                        reader.read(head);
                    })
                    .start();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 200, 250, 335, 450, 700})
    void eachIsSentOnlyAFewTimes(int journeyMs) {
        var script = new Script(Workload.sized(Chain.class), 3, 3);
        int[] copies = {0};
        script.cluster.lost = packet -> {
            boolean value = PacketKind.of(packet) == PacketKind.VALUES;
            copies[0] += value ? 1 : 0;
            if (copies[0] > 0) {
                script.cluster.wires.slowDown(
                        script.machineOf("boss"), script.machineOf("reader"), value ? journeyMs * Timeline.MS : 0);
            }
            return false;
        };

        assertThat(script.finish().violations()).isEmpty();
        assertThat(copies[0]).isBetween(CHUNKS + 1, 3 * CHUNKS);
    }
}
