package idem.corpus;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Fn;
import idem.api.data.Pipeline;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Programs that try to get past the check by way of the parallel collections. */
final class Datasets {
    private Datasets() {}

    abstract static class OnNumbers implements Program {
        abstract Dataset<?> describe(Wiring wiring, Dataset<Long> numbers);

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Deferred<?> all = describe(wiring, data.range(0, 3)).toList();
            data.publish(results -> results.publish(Scenario.RESULT, String.valueOf(all.get())), Scenario.RESULT);
        }

        static Scenario.Echo echo(Wiring wiring) {
            return wiring.create("echo", Scenario.Echo.class, Future::of);
        }
    }

    @Ends("result.txt = [14, 16, 18]")
    public static final class ThroughAGenericHelper extends OnNumbers {
        static <T> Dataset<T> twice(Dataset<T> elements, Fn<T, T> function) {
            return elements.map(element -> function.apply(function.apply(element)));
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Map<String, List<Deferred<Integer>>> replies =
                    Map.of("a", List.of(Deferred.of(echo(wiring).echo(7))));
            return twice(
                    numbers.map(number -> 2 * number),
                    number -> number + replies.get("a").getFirst().get());
        }
    }

    @Ends("result.txt = [7 [a, B], 7 [a, B], 7 [a, B]]")
    public static final class CapturesASortedMapOfDeferreds extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Map<String, Deferred<Integer>> replies = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            replies.put("B", Deferred.of(Future.of(1)));
            replies.put("a", Deferred.of(echo(wiring).echo(7)));
            return numbers.map(_ -> replies.get("A").get() + " " + replies.keySet());
        }
    }

    @Ends("result.txt = [1 c, 1 c, 2 c]")
    public static final class CapturesTreesAsTrees extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            TreeMap<Long, Long> curve = new TreeMap<>(Map.of(0L, 1L, 2L, 2L));
            NavigableSet<String> names = new TreeSet<>(List.of("a", "c", "b")).descendingSet();
            return numbers.map(at -> curve.floorEntry(at).getValue() + " " + names.first());
        }
    }

    @Ends("result.txt = [[a, b] [b, a]]")
    public static final class CapturesEqualDeferreds extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Deferred<Set<String>> one = Deferred.of(Future.of(new LinkedHashSet<>(List.of("a", "b"))));
            Deferred<Set<String>> other = Deferred.of(Future.of(new LinkedHashSet<>(List.of("b", "a"))));
            return numbers.filter(number -> number == 0).map(_ -> one.get() + " " + other.get());
        }
    }

    @Ends("the keys of a join are java.lang.Long on the left and java.lang.Integer on the right")
    public static final class JoinsALongWithAnInt extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.leftJoin(numbers, number -> number, Long::intValue, (_, match) -> match);
        }
    }

    @Ends("the keys of a coGroup hold java.lang.Long on the left and java.lang.Integer on the right")
    public static final class CoGroupsListsOfOtherTypes extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.coGroup(numbers, number -> List.of(1, number), number -> List.of(1, number.intValue()));
        }
    }

    @Ends("result.txt = [0, 1, 2]")
    public static final class JoinsOtherCasesOfOneInterface extends OnNumbers {
        sealed interface Party {}

        record Person(long id) implements Party {}

        record Firm(String name) implements Party {}

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.<Party, Long, Long>leftJoin(
                            numbers, Person::new, number -> new Firm("" + number), (left, right) -> right.orElse(left))
                    .sortBy(number -> number);
        }
    }

    @Ends("result.txt = [false, false, false]")
    public static final class JoinsListsWithOtherTags extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.leftJoin(
                    numbers,
                    id -> List.of("policy", id),
                    id -> List.of("region", "r" + id),
                    (_, match) -> match.isPresent());
        }
    }

    @Ends("result.txt = [0, 1, 2]")
    public static final class NeverCallsAnAccessor extends OnNumbers {
        record Timed(long id, long at) {
            @Override
            public long at() {
                return System.nanoTime();
            }
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(id -> new Timed(id, 0)).map(Timed::id);
        }
    }

    @Ends("a function captures a Deferred in a set")
    public static final class CapturesASetOfDeferreds extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Set<Deferred<Integer>> replies = Set.of(Deferred.of(echo(wiring).echo(7)));
            return numbers.map(_ -> replies.size());
        }
    }

    @Ends("a key of the class Wrapped does not equal its own copy")
    public static final class GroupsByARecordOfAnArray extends OnNumbers {
        record Wrapped(int[] parts) {}

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.groupBy(_ -> new Wrapped(new int[1]));
        }
    }

    /** Only the second key of each task has an array. */
    @Ends("a key of the class Wrapped does not equal its own copy")
    public static final class GroupsByARecordThatMayHaveAnArray extends OnNumbers {
        record Wrapped(Optional<int[]> parts) {}

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            int[] one = {1};
            return numbers.flatMap(_ -> List.of(new Wrapped(Optional.empty()), new Wrapped(Optional.of(one))))
                    .distinct()
                    .map(_ -> 1);
        }
    }

    @Ends("a java.util.Random can't be broadcast")
    public static final class BroadcastsANonValue extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Deferred<Random> random = Pipeline.of(wiring).broadcast(() -> new Random(1));
            return numbers.map(_ -> random.get().nextInt());
        }
    }

    /** Every element is one array, which the reducers would double if they were given it to change. */
    @Ends("result.txt = [9 9, 9 9]")
    public static final class ReducesOneArrayInPlace extends OnNumbers {
        static long[] add(long[] total, long[] more) {
            total[0] += more[0];
            return total;
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            long[] one = {1};
            Deferred<long[]> all =
                    numbers.flatMap(_ -> List.of(one, one, one)).reduce(new long[1], ReducesOneArrayInPlace::add);
            return numbers.flatMap(_ -> List.of(0, 1, 0, 1, 0, 1))
                    .reduceByKey(key -> key, _ -> one, ReducesOneArrayInPlace::add)
                    .map(total -> total.value()[0] + " " + all.get()[0]);
        }
    }

    /** The analysis of static state takes all lists for one. */
    @Ends("result.txt = [1, 1, 1]")
    public static final class ListsAMutableConstant extends OnNumbers {
        static final List<String> NAMES = new ArrayList<>(List.of("a"));

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> List.of(NAMES)).map(List::size);
        }
    }

    @Ends("refused: leaked-reference")
    public static final class CapturesAReference extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Scenario.Echo echo = echo(wiring);
            return numbers.map(number -> echo.echo(number.intValue()));
        }
    }

    @Ends("refused: leaked-reference")
    public static final class CapturesAPublisher extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Publisher results = wiring.publisher("other.txt");
            return numbers.filter(_ -> {
                results.append("other.txt", "x");
                return true;
            });
        }
    }

    @Ends("refused: not-a-value")
    public static final class CapturesANonValue extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            StringBuilder shared = new StringBuilder();
            return numbers.map(number -> shared.append(number).length());
        }
    }

    @Ends("refused: cannot-wait")
    public static final class WaitsInAFunction extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Future<Integer> reply = echo(wiring).echo(1);
            return numbers.map(number -> number + reply.get());
        }
    }

    @Ends("refused: static-state")
    public static final class CountsInAStatic extends OnNumbers {
        static int calls;

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> ++calls);
        }
    }

    @Ends("refused: clock")
    public static final class ReadsTheClockInAConstructor extends OnNumbers {
        record Stamped(long at) {
            Stamped {
                at += System.nanoTime();
            }
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return wiring.input().has("rows.csv") ? Pipeline.of(wiring).read("rows.csv", Stamped.class) : numbers;
        }
    }

    @Ends("refused: not-allowed")
    public static final class CallsTheirInternals extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(Columns::weight);
        }
    }

    @Ends("so make each element, key and container of a dataset a number")
    public static final class ShufflesANonValue extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> new StringBuilder()).groupBy(StringBuilder::length);
        }
    }

    @Ends("does not equal its own copy")
    public static final class GroupsByAnArray extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.groupBy(_ -> new int[1]);
        }
    }
}
