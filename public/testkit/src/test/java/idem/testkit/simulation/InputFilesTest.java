package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Input;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Table;
import idem.api.Wiring;
import idem.testkit.junit.SimulatedTest;
import idem.testkit.junit.Simulator;
import idem.verifier.MemoryInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputFilesTest {
    private static final int COUNT = 40_000;
    private static final Input INPUT = input();

    public interface Start {
        void start();
    }

    public interface Child {
        Future<Long> sum();
    }

    /** Sums a file of ints, of which a request reads one part, a task another and a child's constructor the last. */
    public static final class Sums implements Program {
        @Override
        public void wire(Wiring wiring) {
            InputFile file = wiring.input().file("ints");
            Publisher results = wiring.publisher("*.txt");
            wiring.create("reader", Start.class, () -> {
                        Future<Long> task =
                                Idem.task(Sums::sum, file.range(4, 400).range(96, 200));
                        Child child = Idem.spawn(Child.class, Sums::child, file.range(0, 100));
                        long sum = sum(file.range(300, file.size() - 300))
                                + task.get()
                                + child.sum().get();
                        results.publish("sum.txt", Long.toString(sum));
                        try {
                            file.range(0, 8).read(5, 4);
                        } catch (IllegalArgumentException e) {
                            results.publish("beyond.txt", e.getMessage());
                        }
                    })
                    .start();
        }

        private static Child child(InputFile file) {
            long sum = sum(file);
            return () -> Future.of(sum);
        }

        private static Long sum(InputFile file) {
            try (var in = new DataInputStream(file.stream())) {
                long sum = 0;
                while (in.available() > 0) {
                    sum += in.readInt();
                }
                return sum;
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    public static final class KeepsCursors implements Program {
        @Override
        public void wire(Wiring wiring) {
            InputFile file = wiring.input().file("random.csv");
            Table rows = Table.open(file);
            InputStream stream = file.stream();
            rows.next();
            String first = next(stream);
            Publisher results = wiring.publisher("seen.txt");
            wiring.create(
                            "reader",
                            Start.class,
                            () -> results.publish("seen.txt", first + next(stream) + rows.text("ab")))
                    .start();
        }

        private static String next(InputStream stream) {
            try {
                return Character.toString(stream.read());
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @SimulatedTest(schedules = 5)
    void objectsChildrenAndTasksReadRangesThroughFaults(Simulator simulator) {
        var answer = simulator.run(Sums.class, INPUT);
        assertThat(answer.text("sum.txt")).isEqualTo(Long.toString(COUNT * (COUNT - 1L) / 2));
        assertThat(answer.text("beyond.txt")).isEqualTo("ints has 8 bytes, so not 4 from position 5 on");
    }

    @Test
    void aStreamIsRestoredAtEveryPoll() {
        assertThat(Simulation.runWithRoundTrips(new Workload(Sums.class, INPUT, "").subject())
                        .violations())
                .isEmpty();
    }

    @SimulatedTest(schedules = 1)
    void theImageOfACursorHoldsNoneOfTheFile(Simulator simulator) {
        assertThat(simulator.run(KeepsCursors.class, INPUT).text("seen.txt")).isEqualTo("abfirst");
        assertThat(new Workload(KeepsCursors.class, INPUT, "")
                        .subject()
                        .inShards(1)
                        .submission()
                        .packs())
                .allMatch(pack -> pack.length < 4_000);
    }

    private static Input input() {
        ByteBuffer ints = ByteBuffer.allocate(COUNT * Integer.BYTES);
        IntStream.range(0, COUNT).forEach(ints::putInt);
        String rows = new Random(1).longs(COUNT).mapToObj(Long::toString).collect(Collectors.joining("\n"));
        return new MemoryInput(Map.of("ints", ints.array(), "random.csv", ("ab\nfirst\n" + rows).getBytes(UTF_8)));
    }
}
