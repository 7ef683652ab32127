package idem.corpus;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Json;
import idem.api.data.Keyed;
import idem.api.data.Pipeline;
import idem.corpus.Datasets.OnNumbers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Programs whose collections change something. Each gives plain Java's answer, is refused, or fails with the cause. */
final class DatasetChanges {
    private DatasetChanges() {}

    abstract static class OfOneValue implements Program {
        abstract Deferred<?> describe(Pipeline data);

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Deferred<?> value = describe(data);
            data.publish(results -> results.publish(Scenario.RESULT, String.valueOf(value.get())), Scenario.RESULT);
        }
    }

    @Ends("a shared int[] was changed, or something in it: the function of a map or a join captures it")
    public static final class ChangesABroadcast extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Deferred<int[]> shared = Pipeline.of(wiring).broadcast(() -> new int[1]);
            return numbers.map(_ -> ++shared.get()[0]);
        }
    }

    @Ends("a shared BitSet was changed, or something in it: a function for keys captures it")
    public static final class ChangesACaptureForAKey extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            BitSet seen = new BitSet();
            return numbers.sortBy(number -> {
                seen.set(number.intValue());
                return -seen.cardinality();
            });
        }
    }

    /** The two texts have one hash code. */
    @Ends("was changed, or something in it: the function of a flatMap captures it")
    public static final class SwapsAText extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            Map<String, String> last = new HashMap<>(Map.of("name", "Aa"));
            return numbers.flatMap(_ -> List.of(String.valueOf(last.put("name", "BB"))));
        }
    }

    /** Each task has one element, so only a worker calls this reducer. */
    @Ends("a reducer or the addAll of a collect captures it")
    public static final class CountsInAReducer extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            long[] calls = {0};
            return numbers.reduceByKey(_ -> 0, number -> number, (first, second) -> first + second + ++calls[0]);
        }
    }

    @Ends("a function of collect captures it")
    public static final class CollectsInACapture extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            List<Long> all = new ArrayList<>(List.of(-1L));
            return data.range(0, 3).collect(() -> all, List::add, List::addAll);
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class ChangesAnElementThatIsCaptured extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            long[] limit = {9};
            return data.from(List.of(limit)).map(own -> --own[0] + limit[0]).toList();
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class ChangesASharedKey extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            List<Long> tags = new ArrayList<>();
            return numbers.map(_ -> tags).distinct().map(own -> own.add(1L) + " " + tags);
        }
    }

    @Ends("result.txt = [0, 2, 4]")
    public static final class ChangesARightElementThatMatchesOnce extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.join(
                            numbers.map(number -> new long[] {number}),
                            number -> number,
                            cell -> cell[0],
                            (number, cell) -> cell[0] += number)
                    .sortBy(sum -> sum);
        }
    }

    /** The total is too large to be searched for the arrays that the reducer puts in it. */
    @Ends("result.txt = 100 keys of 40")
    public static final class MergesMapsOfOneArray extends OfOneValue {
        static Map<Long, long[]> merge(Map<Long, long[]> total, Map<Long, long[]> more) {
            more.forEach((key, cell) -> total.merge(key, cell, Datasets.ReducesOneArrayInPlace::add));
            return total;
        }

        @Override
        Deferred<?> describe(Pipeline data) {
            long[] one = {1};
            Deferred<Map<Long, long[]>> totals = data.range(0, 1)
                    .flatMap(_ -> {
                        List<Map<Long, long[]>> maps = new ArrayList<>();
                        for (long number = 0; number < 4_000; number++) {
                            maps.add(Map.of(number % 100, one));
                        }
                        return maps;
                    })
                    .reduce(new HashMap<>(), MergesMapsOfOneArray::merge);
            return data.broadcast(() ->
                    totals.get().values().stream().filter(cell -> cell[0] == 40).count() + " keys of 40");
        }
    }

    @Ends("result.txt = [2, 1, 0] of 3")
    public static final class ChangesWhatOnlyItsBroadcastCaptures extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            Deferred<Long> count = data.range(0, 3).count();
            Deferred<List<Long>> all =
                    data.range(0, 3).filter(number -> number < count.get()).toList();
            return data.broadcast(() -> {
                Collections.reverse(all.get());
                return all.get() + " of " + count.get();
            });
        }
    }

    @Ends("the function of a broadcast captures it")
    public static final class CountsInTwoBroadcasts extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            int[] counter = {0};
            Deferred<Integer> first = data.broadcast(() -> ++counter[0]);
            return data.broadcast(() -> first.get() + " " + counter[0]);
        }
    }

    @Ends("the function of a broadcast captures it")
    public static final class ChangesADeferredThatAFunctionReads extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            Deferred<List<Long>> all = data.range(0, 3).toList();
            Deferred<Long> last = data.broadcast(() -> all.get().removeLast());
            return data.range(0, 1).map(_ -> last.get() + " after " + all.get()).toList();
        }
    }

    /** Each claim is joined with the one limit, which a loop then wears down. */
    abstract static class WearsDownInALoop extends OfOneValue {
        abstract Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits);

        @Override
        Deferred<?> describe(Pipeline data) {
            Deferred<List<long[]>> all = gather(
                    data,
                    data.range(0, 3).join(data.from(List.of(new long[] {9})), _ -> 0, _ -> 0, (_, limit) -> limit));
            return data.broadcast(
                    () -> all.get().stream().map(limit -> --limit[0]).toList());
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class AfterToList extends WearsDownInALoop {
        @Override
        Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits) {
            return limits.toList();
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class AfterCollect extends WearsDownInALoop {
        @Override
        Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits) {
            return limits.collect(ArrayList::new, List::add, List::addAll);
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class AfterABroadcast extends WearsDownInALoop {
        @Override
        Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits) {
            Deferred<List<long[]>> all = limits.toList();
            return data.broadcast(() -> all.get().reversed());
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class AfterReduceByKey extends WearsDownInALoop {
        static List<long[]> append(List<long[]> all, List<long[]> more) {
            all.addAll(more);
            return all;
        }

        @Override
        Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits) {
            return limits.<Integer, List<long[]>>reduceByKey(_ -> 0, List::of, AfterReduceByKey::append)
                    .map(Keyed::value)
                    .reduce(new ArrayList<>(), AfterReduceByKey::append);
        }
    }

    /** Each task's total is still the shared array's copy, but the sum of those is its own. */
    @Ends("result.txt = [30]")
    public static final class ChangesASumOfSharedArrays extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            long[] one = {1};
            return numbers.reduceByKey(_ -> 0, _ -> one, Datasets.ReducesOneArrayInPlace::add)
                    .map(total -> total.value()[0] *= 10);
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class ChangesAnElementThatABroadcastReads extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            long[] limit = {9};
            Deferred<Long> done = data.from(List.of(limit)).map(own -> --own[0]).count();
            return data.broadcast(() -> done.get() + " " + limit[0]);
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class ChangesViewsOfOneList extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            List<Long> limits = new ArrayList<>(List.of(9L, 9L));
            return data.from(List.of(limits.subList(0, 1), limits.subList(0, 2)))
                    .map(view -> view.set(0, view.getFirst() - 1))
                    .toList();
        }
    }

    @Ends("result.txt = 2 of 2")
    public static final class ReversesItsOwnListOfSharedArrays extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            List<long[]> cells = new ArrayList<>(List.of(new long[] {1}, new long[] {2}));
            Deferred<Long> count = data.from(cells).count();
            return data.broadcast(() -> {
                Collections.reverse(cells);
                return cells.getFirst()[0] + " of " + count.get();
            });
        }
    }

    @Ends("the function of a broadcast captures it")
    public static final class CountsInTwoPipelines extends OnNumbers {
        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            int[] counter = {0};
            Deferred<Integer> first = Pipeline.of(wiring).broadcast(() -> ++counter[0]);
            return numbers.map(_ -> first.get() + counter[0]);
        }
    }

    @Ends("result.txt = [8, 8, 8]")
    public static final class AfterCopies extends WearsDownInALoop {
        @Override
        Deferred<List<long[]>> gather(Pipeline data, Dataset<long[]> limits) {
            return limits.map(long[]::clone).toList();
        }
    }

    @Ends("an element held it together with another element or a function's captures")
    public static final class ChangesWhatTwoListsHold extends OfOneValue {
        @Override
        Deferred<?> describe(Pipeline data) {
            long[] limit = {9};
            return data.from(List.of(limit))
                    .join(data.from(List.of(limit)), _ -> 0, _ -> 0, (left, right) -> --left[0] + right[0])
                    .toList();
        }
    }

    @Ends("refused: static-state")
    public static final class ChangesAConstantAfterAShuffle extends OnNumbers {
        static final long[] LIMIT = {9};

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> LIMIT).groupBy(_ -> 0).flatMap(Keyed::value).map(limit -> --limit[0]);
        }
    }

    @Ends("refused: static-state")
    public static final class RemembersRowsInAConstructor extends OnNumbers {
        static final Set<Long> SEEN = new HashSet<>();

        record Unique(long id) {
            Unique {
                if (!SEEN.add(id)) {
                    throw new IllegalArgumentException("twice");
                }
            }
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return wiring.input().has("rows.csv") ? Pipeline.of(wiring).read("rows.csv", Unique.class) : numbers;
        }
    }

    @Ends("refused: static-state")
    public static final class CountsInTheConstructorOfANestedRecord extends OnNumbers {
        static int names;

        record Inner(List<String> parts) {
            Inner {
                parts.forEach(_ -> names++);
            }
        }

        record Outer(List<Inner> inners) {}

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> Json.parse("{\"inners\": [{\"parts\": [\"a\"]}]}", Outer.class));
        }
    }

    @Ends("refused: static-state")
    public static final class ChangesAConstantThatAConstructorGave extends OnNumbers {
        static final long[] DEFAULT = {9};

        record Terms(long[] limit) {
            Terms {
                limit = limit.length == 0 ? DEFAULT : limit;
            }
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> --Json.parse("{\"limit\": []}", Terms.class).limit[0]);
        }
    }

    /** It counts only while its class is initialized. */
    @Ends("result.txt = [1, 1, 1]")
    public static final class ParsesInAnInitializer extends OnNumbers {
        static int made;
        static final Counted FIRST = Json.parse("{\"id\": 0}", Counted.class);

        record Counted(int id) {
            Counted {
                id = ++made;
            }
        }

        @Override
        Dataset<?> describe(Wiring wiring, Dataset<Long> numbers) {
            return numbers.map(_ -> FIRST.id);
        }
    }
}
