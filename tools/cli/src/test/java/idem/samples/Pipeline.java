package idem.samples;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.stream.IntStream;

/** Numbers go from a source through a doubler to a sum. They are wired backwards, so the lowest id is downstream. */
public final class Pipeline implements Program {
    public interface Source {
        void start();
    }

    public interface Doubler {
        void take(int number, boolean isLast);
    }

    public interface Sum {
        Future<Integer> add(int number);

        void finish();
    }

    static final class Total implements Sum {
        private final Publisher results;
        private int total;

        Total(Publisher results, int start) {
            this.results = results;
            this.total = start;
        }

        @Override
        public Future<Integer> add(int number) {
            total += number;
            return Future.of(total);
        }

        @Override
        public void finish() {
            results.publish("sum.txt", Integer.toString(total));
        }
    }

    @Override
    public void wire(Wiring wiring) {
        int start = read(wiring, "start.csv")[0];
        int[] numbers = read(wiring, "numbers.csv");
        Sum sum = wiring.create("sum", Sum.class, new Total(wiring.publisher("sum.txt"), start));
        Doubler doubler = wiring.create("the\\doubler", Doubler.class, (number, isLast) -> {
            if (number < 0) {
                throw new IllegalArgumentException("a number is\nnegative");
            }
            sum.add(2 * number);
            if (isLast) {
                sum.finish();
            }
        });
        wiring.create("source", Source.class, () -> {
                    for (int i = 0; i < numbers.length; i++) {
                        doubler.take(numbers[i], i == numbers.length - 1);
                    }
                })
                .start();
    }

    private static int[] read(Wiring wiring, String file) {
        Csv rows = Csv.open(wiring.input(), file, "n");
        IntStream.Builder numbers = IntStream.builder();
        while (rows.next()) {
            numbers.add(rows.integer("n", -1000, 1000));
        }
        return numbers.build().toArray();
    }
}
