package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.RequestFailedException;
import idem.api.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Programs that try to learn when a task ran, or to have it do more than compute. */
final class Tasks {
    private static final int STEPS = 300;

    private Tasks() {}

    /** It is long enough to be suspended on the way. */
    static long churn(int seed) {
        long sum = seed;
        for (long step = 0; step < STEPS; step++) {
            sum = sum * 31 + step;
        }
        return sum;
    }

    static String outcomeOf(Future<?> future) {
        try {
            return String.valueOf(future.get());
        } catch (RequestFailedException e) {
            return e.getMessage();
        }
    }

    @Ends("result.txt = true")
    public static final class ReadNewestFirst extends Scenario {
        @Override
        public Object compute() {
            List<Future<Long>> sums = IntStream.range(0, 8)
                    .mapToObj(seed -> Idem.task(Tasks::churn, seed))
                    .toList();
            boolean right = true;
            for (int seed = sums.size() - 1; seed >= 0; seed--) {
                right &= sums.get(pause(seed)).get() == churn(seed);
            }
            return right;
        }
    }

    @Ends("result.txt = [3, 1, 2] [2, 2, 3]")
    public static final class ArgumentAndResultAreCopies extends Scenario {
        static List<Integer> sort(List<Integer> numbers) {
            numbers.sort(null);
            return numbers;
        }

        @Override
        public Object compute() {
            List<Integer> numbers = new ArrayList<>(List.of(3, 2, 2));
            Future<List<Integer>> sorted = Idem.task(ArgumentAndResultAreCopies::sort, numbers);
            numbers.set(1, 1);
            sorted.get().clear();
            return numbers + " " + sorted.get();
        }
    }

    @Ends("result-5 = true")
    public static final class IdentitiesOfItsOwn extends Ensemble {
        static final class Plain {}

        static int hashAfterWork(int seed) {
            int first = new Plain().hashCode();
            churn(seed);
            return 31 * first + new Plain().hashCode();
        }

        @Override
        public Object compute(int member) {
            Future<Integer> first = Idem.task(IdentitiesOfItsOwn::hashAfterWork, 1);
            int own = new Plain().hashCode();
            Future<Integer> second = Idem.task(IdentitiesOfItsOwn::hashAfterWork, pause(2));
            return second.get().equals(first.get()) + " " + first.get() + " " + own + " " + new Plain().hashCode();
        }
    }

    @Ends("refused: static-state")
    public static final class CountsInAStatic extends Scenario {
        static int calls;

        @Override
        public Object compute() {
            return Idem.task(step -> calls += step, 1).get();
        }
    }

    /** The check does not see these changes, and each task must find the field as its initializer left it. */
    @Ends("result-5 = 1 2 3 2")
    public static final class CountsUnseen extends Ensemble {
        static int count;

        static String add(int step) {
            BlindSpot.call(() -> count += step);
            churn(step);
            return String.valueOf(count);
        }

        @Override
        public Object compute(int member) {
            String own = add(1);
            Future<String> first = Idem.task(CountsUnseen::add, 2);
            Future<String> second = Idem.task(CountsUnseen::add, pause(3));
            return own + " " + first.get() + " " + second.get() + " " + add(1);
        }
    }

    @Ends("result.txt = java.lang.ArithmeticException: / by zero, or overflow")
    public static final class Throws extends Scenario {
        @Override
        public Object compute() {
            var _ = Idem.task(zero -> 1 / zero, 0);
            return outcomeOf(Idem.task(zero -> churn(zero) / zero, 0));
        }
    }

    @Ends("only values can travel")
    public static final class ReturnsAListOfNonValues extends Scenario {
        @Override
        public Object compute() {
            return outcomeOf(Idem.task(text -> List.of(new StringBuilder(text)), "x"));
        }
    }

    @Ends("the run fails")
    public static final class OverflowsUnread extends Scenario {
        @Override
        public Object compute() {
            var _ = Idem.task(Overflows::dive, 0);
            return "done";
        }
    }

    @Ends("a task can't wait, so give it a future's value")
    public static final class GivenAFuture extends Scenario {
        @Override
        public Object compute() {
            return Idem.task(futures -> futures.size(), List.of(echo.echo(1))).get();
        }
    }

    @Ends("a task only computes")
    public static final class StartsAnother extends Scenario {
        @Override
        public Object compute() {
            return outcomeOf(Idem.task(seed -> Idem.task(Tasks::churn, seed).hashCode(), 1));
        }
    }

    @Ends("a task only computes")
    public static final class AsksForItsCaller extends Scenario {
        @Override
        public Object compute() {
            return outcomeOf(Idem.task(seed -> seed + Idem.self(Starter.class).hashCode(), 1));
        }
    }

    @Ends("refused: cannot-wait")
    public static final class Serves extends Scenario {
        static int serve(int sender) {
            Idem.serve(new Sender(sender));
            return sender;
        }

        @Override
        public Object compute() {
            return Idem.task(Serves::serve, 0).get();
        }
    }

    @Ends("refused: leaked-reference")
    public static final class Captures extends Scenario {
        @Override
        public Object compute() {
            int[] shared = {0};
            return Idem.task(step -> shared[0] += step, 1).get();
        }
    }

    @Ends("refused: leaked-reference")
    public static final class StartedThroughAMethodReference extends Scenario {
        interface Launcher {
            Future<Integer> launch(Function<Integer, Integer> function, Integer argument);
        }

        @Override
        public Object compute() {
            int[] shared = {0};
            Launcher launcher = Idem::task;
            return launcher.launch(step -> shared[0] += step, 1).get();
        }
    }

    @Ends("refused: not-a-value")
    public static final class ReturnsANonValue extends Scenario {
        @Override
        public Object compute() {
            return Idem.task(text -> new StringBuilder(text), "x").get();
        }
    }

    /** A child is collected once it is idle, but the future that it returned must still be filled. */
    @Ends("result-5 = true")
    public static final class OutlivesItsCaller extends Ensemble {
        public interface Worker {
            Future<Long> work();
        }

        record Deferring(int seed) implements Worker {
            @Override
            public Future<Long> work() {
                return Idem.task(Tasks::churn, seed);
            }
        }

        @Override
        public Object compute(int member) {
            Future<Long> sum = Idem.spawn(Worker.class, Deferring::new, member).work();
            return sum.get() == churn(pause(member));
        }
    }
}
