package idem.corpus;

import idem.api.Future;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Waits that only the program's own frames stand beneath. */
final class Waiting {
    private Waiting() {}

    public static final class SendInStream extends Scenario {

        @Override
        public Object compute() {
            int total = 0;
            for (Future<Integer> future :
                    IntStream.range(0, 4).mapToObj(echo::echo).toList()) {
                total += future.get();
            }
            return total;
        }
    }

    public static final class WaitingLambdaBesideStream extends Scenario {
        static <T> T twice(Function<Integer, T> step) {
            step.apply(1);
            return step.apply(2);
        }

        @Override
        public Object compute() {
            int waited = twice(n -> pause(n));
            return Stream.of(1, 2).map(n -> n + waited).toList();
        }
    }

    public static final class StoredTasks extends Scenario {

        @Override
        public Object compute() {
            List<IntSupplier> tasks = List.of(() -> pause(1), () -> pause(2));
            int total = 0;
            for (IntSupplier task : tasks) {
                total += task.getAsInt();
            }
            return total;
        }
    }

    public static final class WaitingIterator extends Scenario {

        @Override
        public Object compute() {
            Iterable<Integer> remote = () -> new Iterator<>() {
                private int next;

                @Override
                public boolean hasNext() {
                    return next < 3;
                }

                @Override
                public Integer next() {
                    return pause(next++);
                }
            };
            List<Integer> all = new ArrayList<>();
            for (int value : remote) {
                all.add(value);
            }
            return all;
        }
    }
}
