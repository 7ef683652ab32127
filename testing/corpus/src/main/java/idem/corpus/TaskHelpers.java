package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Replies;
import idem.api.data.Fn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Generic helpers that start tasks, and the ways to slip them a function that carries state. */
final class TaskHelpers {
    private TaskHelpers() {}

    static <A, R> List<R> inLoop(List<A> items, Function<A, R> function) {
        List<Future<R>> futures = new ArrayList<>();
        for (A item : items) {
            futures.add(Idem.task(function, item));
        }
        return new Replies<>(futures).toList();
    }

    static <A, R> List<R> inStream(List<A> items, Function<A, R> function) {
        return new Replies<>(
                        items.stream().map(item -> Idem.task(function, item)).toList())
                .toList();
    }

    record Mapper<A, R>(Function<A, R> function) {
        List<R> map(List<A> items) {
            return inLoop(items, function());
        }
    }

    /** Its function may capture values, since it travels in the task's argument. */
    record Chunk<A, R>(Fn<A, R> function, List<A> items) {
        List<R> inOneTask() {
            return Idem.task(
                            (Chunk<A, R> chunk) -> chunk.items.stream()
                                    .map(chunk.function::apply)
                                    .toList(),
                            this)
                    .get();
        }
    }

    static Function<Integer, Integer> counting(int[] shared) {
        return step -> shared[0] += step;
    }

    static int square(int number) {
        return number * number;
    }

    @Ends("result.txt = [1, 4] [1, 2] [-3] [9]")
    public static final class PassOnlyPureFunctions extends Scenario {
        static Function<Integer, Integer> chosen(boolean negates) {
            return negates ? number -> -number : TaskHelpers::square;
        }

        @Override
        public Object compute() {
            return inLoop(List.of(1, 2), TaskHelpers::square) + " " + inStream(List.of("a", "bc"), String::length) + " "
                    + new Mapper<>(chosen(true)).map(List.of(3)) + " " + inStream(List.of(pause(3)), chosen(false));
        }
    }

    @Ends("result.txt = [11, 13] 10")
    public static final class SendsAClosure extends Scenario {
        @Override
        public Object compute() {
            int[] total = {pause(10)};
            return new Chunk<>((Integer step) -> total[0] += step, List.of(1, 2)).inOneTask() + " " + total[0];
        }
    }

    @Ends("refused: leaked-reference")
    public static final class SendsAClosureWithAReference extends Scenario {
        @Override
        public Object compute() {
            Echo other = echo;
            return new Chunk<>((Integer step) -> other.hashCode() + step, List.of(1)).inOneTask();
        }
    }

    @Ends("refused: not-a-value")
    public static final class SendsAClosureWithANonValue extends Scenario {
        @Override
        public Object compute() {
            StringBuilder text = new StringBuilder();
            return new Chunk<>((Integer step) -> text.append(step).length(), List.of(1)).inOneTask();
        }
    }

    @Ends("refused: leaked-reference")
    public static final class SendsAClosureInARequest extends Scenario {
        public interface Applier {
            Future<Integer> apply(Fn<Integer, Integer> function);
        }

        record Applying(int number) implements Applier {
            @Override
            public Future<Integer> apply(Fn<Integer, Integer> function) {
                return Future.of(function.apply(number));
            }
        }

        @Override
        public Object compute() {
            return Idem.spawn(Applier.class, Applying::new, 1)
                    .apply(TaskHelpers::square)
                    .get();
        }
    }

    @Ends("a task's function is null")
    public static final class NeverSetsTheField extends Scenario {
        @SuppressWarnings("NullAway")
        Function<Integer, Integer> function;

        @Override
        public Object compute() {
            return inLoop(List.of(1), function);
        }
    }

    @Ends("refused: leaked-reference")
    public static final class OneCallerCaptures extends Scenario {
        @Override
        public Object compute() {
            return inLoop(List.of(1), TaskHelpers::square) + " " + inLoop(List.of(1), counting(new int[1]));
        }
    }

    @Ends("refused: leaked-reference")
    public static final class CapturesAReferenceForAStream extends Scenario {
        @Override
        public Object compute() {
            Echo other = echo;
            return inStream(List.of(1), (Integer number) -> other.hashCode() + number);
        }
    }

    @Ends("refused: leaked-reference")
    public static final class KeepsItInARecord extends Scenario {
        @Override
        public Object compute() {
            return new Mapper<>(counting(new int[1])).map(List.of(1));
        }
    }

    @Ends("refused: leaked-reference")
    public static final class SetsAnInheritedField extends Scenario {
        static class Holder {
            Function<Integer, Integer> function = TaskHelpers::square;
        }

        static final class Reader extends Holder {}

        static final class Writer extends Holder {}

        @Override
        public Object compute() {
            new Writer().function = counting(new int[1]);
            return inLoop(List.of(1), new Reader().function);
        }
    }

    @Ends("refused: leaked-reference")
    public static final class PassesARecord extends Scenario {
        record Adding(int amount) implements Function<Integer, Integer> {
            @Override
            public Integer apply(Integer number) {
                return number + amount;
            }
        }

        @Override
        public Object compute() {
            return inLoop(List.of(1), new Adding(2));
        }
    }

    @Ends("refused: leaked-reference")
    public static final class ComposesTwo extends Scenario {
        @Override
        public Object compute() {
            Function<Integer, Integer> first = TaskHelpers::square;
            return inLoop(List.of(1), first.andThen(counting(new int[1])));
        }
    }

    @Ends("refused: leaked-reference")
    public static final class TakesItFromAList extends Scenario {
        @Override
        public Object compute() {
            return inLoop(List.of(1), List.of(counting(new int[1])).getFirst());
        }
    }

    @Ends("refused: leaked-reference")
    public static final class RefersToTheHelper extends Scenario {
        static List<Integer> ofOne(Function<Integer, Integer> function) {
            return inLoop(List.of(1), function);
        }

        @Override
        public Object compute() {
            Function<Function<Integer, Integer>, List<Integer>> helper = RefersToTheHelper::ofOne;
            return ofOne(TaskHelpers::square) + " " + helper.apply(counting(new int[1]));
        }
    }

    /** Only the JDK calls the override, so the program has no call that shows its argument. */
    @Ends("refused: leaked-reference")
    public static final class LetsTheJdkPassIt extends Scenario {
        static final class Starting extends HashMap<Integer, Integer> {
            @Override
            @SuppressWarnings("unchecked")
            public Integer computeIfAbsent(Integer key, Function<? super Integer, ? extends Integer> function) {
                return Idem.task((Function<Integer, Integer>) function, key).hashCode();
            }
        }

        @Override
        public Object compute() {
            Map<Integer, Integer> map = new Starting();
            return map.computeIfAbsent(1, TaskHelpers::square);
        }
    }

    @Ends("refused: leaked-reference")
    public static final class OverridesTheSupplier extends Scenario {
        static class Pure {
            Function<Integer, Integer> function() {
                return TaskHelpers::square;
            }
        }

        static final class Impure extends Pure {
            @Override
            Function<Integer, Integer> function() {
                return counting(new int[1]);
            }
        }

        @Override
        public Object compute() {
            Pure supplier = pause(1) > 0 ? new Impure() : new Pure();
            return inLoop(List.of(1), supplier.function());
        }
    }

    @Ends("refused: not-a-value")
    public static final class ReturnsANonValue extends Scenario {
        @Override
        public Object compute() {
            return inLoop(List.of("x"), (String text) -> new StringBuilder(text));
        }
    }

    @Ends("refused: cannot-wait")
    public static final class Waits extends Scenario {
        @Override
        public Object compute() {
            return inStream(List.of(0), Tasks.Serves::serve);
        }
    }
}
