package idem.api.data;

import idem.api.Column;
import idem.api.Future;
import idem.api.TableWriter;
import idem.api.spi.RecordTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sequence of elements that is computed on all of a cluster's cores. Its methods only describe the work. Each <em>action</em>,
 * which is a method that returns no dataset, has the run compute it from its sources.
 *
 * <p>Elements, keys and containers must be values wherever they are grouped, joined, sorted or given to an action. Keys are compared
 * with {@code equals}, and may be null. Methods that take keys give those in an order that is arbitrary, but the same in every run.
 *
 * <p>A function may change only what nothing else holds. A change to what it captures, to a part that elements share, or to a right
 * element that a join repeats fails the run.
 *
 * <p>A reducer is given neighbours, the earlier first, and may change and return its first argument. If it is associative, the
 * outcome is that of a plain loop. If it is not, as with a sum of doubles, the brackets follow from the program and the rows alone.
 */
@SuppressWarnings({"unchecked", "varargs"
}) // The stages work on objects, whose types the signatures here keep straight.
public final class Dataset<T> {
    private final Pipeline pipeline;
    private final Stage stage;

    Dataset(Pipeline pipeline, Stage stage) {
        this.pipeline = pipeline;
        this.stage = stage;
    }

    /** {@return the function's result for each element, in order} */
    public <R> Dataset<R> map(Fn<? super T, ? extends R> function) {
        return with(stage.then(new Step.Map(erased(function))));
    }

    /** {@return all of the function's results for each element, in order} */
    public <R> Dataset<R> flatMap(Fn<? super T, ? extends Iterable<? extends R>> function) {
        return with(stage.then(new Step.FlatMap((Fn<Object, Iterable<Object>>) (Fn<?, ?>) function)));
    }

    /** {@return the elements that pass the test, in order} */
    public Dataset<T> filter(Fn<? super T, Boolean> test) {
        return with(stage.then(new Step.Filter((Fn<Object, Boolean>) test)));
    }

    /** {@return each key with a list of its elements, in order} One such list must fit in a heap. */
    public <K> Dataset<Keyed<K, List<T>>> groupBy(Fn<? super T, ? extends K> key) {
        return this.<CoGroup<K, T, T>>with(Stage.shuffle(Head.GROUP, by(key)))
                .map(group -> new Keyed<>(group.key(), group.left()));
    }

    /** {@return each key with the reduction of its elements' values} They are reduced before they travel, so a key may have any number. */
    public <K, V> Dataset<Keyed<K, V>> reduceByKey(
            Fn<? super T, ? extends K> key, Fn<? super T, ? extends V> value, Fn.Binary<V, V, V> reducer) {
        var tail = new Tail.Combine(erased(key), erased(value), erased(reducer));
        return with(Stage.shuffle(Head.REDUCE, new Stage.Input(stage, tail)));
    }

    /** {@return one of each set of equal elements, which are taken for keys} */
    public Dataset<T> distinct() {
        return this.<T, Boolean>reduceByKey(element -> element, _ -> true, (first, _) -> first)
                .map(Keyed::key);
    }

    /** {@return each key of either dataset, with its elements in both, in order} */
    public <K, U> Dataset<CoGroup<K, T, U>> coGroup(
            Dataset<U> right, Fn<? super T, ? extends K> key, Fn<? super U, ? extends K> rightKey) {
        return with(Stage.shuffle(Head.GROUP, by(key), right.by(rightKey)));
    }

    /** {@return the function's result for each pair of elements with equal keys} A key's pairs are in the order of two nested loops, with this dataset's outside, though other keys' may come between them. */
    public <K, U, R> Dataset<R> join(
            Dataset<U> right,
            Fn<? super T, K> key,
            Fn<? super U, K> rightKey,
            Fn.Binary<? super T, ? super U, ? extends R> function) {
        return this.<Keyed<T, U>>with(Stage.shuffle(Head.JOIN, by(key), right.by(rightKey)))
                .map(pair -> function.apply(pair.key(), pair.value()));
    }

    /** {@return the same as {@link #join}, and also a result for each element of this dataset that matches nothing} */
    public <K, U, R> Dataset<R> leftJoin(
            Dataset<U> right,
            Fn<? super T, K> key,
            Fn<? super U, K> rightKey,
            Fn.Binary<? super T, Optional<U>, ? extends R> function) {
        return this.<Keyed<T, Optional<U>>>with(Stage.shuffle(Head.LEFT_JOIN, by(key), right.by(rightKey)))
                .map(pair -> function.apply(pair.key(), pair.value()));
    }

    /** {@return the elements in the order of their keys, with null first} Each further key breaks ties, and those that remain keep their order. */
    @SafeVarargs
    public final Dataset<T> sortBy(
            Fn<? super T, ? extends Comparable<?>> key, Fn<? super T, ? extends Comparable<?>>... furtherKeys) {
        return sort(Head.SORT, key, furtherKeys);
    }

    /** {@return the same as {@link #sortBy}, with the greatest keys first} Ties still keep their order. */
    @SafeVarargs
    public final Dataset<T> sortByDescending(
            Fn<? super T, ? extends Comparable<?>> key, Fn<? super T, ? extends Comparable<?>>... furtherKeys) {
        return sort(Head.SORT_DESCENDING, key, furtherKeys);
    }

    /** {@return the reduction of {@code start} and all the elements} The start counts once, so it need not be neutral. */
    public Deferred<T> reduce(T start, Fn.Binary<T, T, T> reducer) {
        return act(
                "reduce",
                new Tail.Fold(null, erased(reducer), erased(reducer)),
                (List<T> total) -> total.isEmpty() ? start : Reductions.last(reducer, start, total.getFirst()));
    }

    /**
     * {@return a container with all the elements, as {@link java.util.stream.Stream#collect} makes one}
     *
     * @param empty makes a container, which is a value such as an array, a map, or a record of those
     * @param add adds an element to a container
     * @param addAll adds a later container's content to an earlier one
     */
    public <A> Deferred<A> collect(Fn.Source<A> empty, Fn.Accumulator<A, ? super T> add, Fn.Accumulator<A, A> addAll) {
        return act(
                "collect",
                new Tail.Fold((Fn.Source<Object>) empty, returningFirst(add), returningFirst(addAll)),
                (List<A> total) -> total.isEmpty() ? empty.get() : total.getFirst());
    }

    /** {@return the number of elements} */
    public Deferred<Long> count() {
        return this.<Long>map(_ -> 1L).reduce(0L, Long::sum);
    }

    /** {@return all the elements, in order} They must fit in a heap. */
    public Deferred<List<T>> toList() {
        return act("toList", new Tail.All(), (List<T> elements) -> elements);
    }

    /**
     * Publishes the elements, in order, as a table of any size.
     *
     * @param name the result's, which ends in {@code .parquet}, {@code .csv} or {@code .csv.gz}
     * @param type the record that the elements are, whose components become the columns
     * @param columns none, or one for each component, to choose the names and types
     */
    public void write(String name, Class<T> type, Column... columns) {
        TableWriter table = TableWriter.to(pipeline.wiring.publisher(name), name, RecordTables.columns(type, columns));
        new Action(pipeline, "write", new Stage.Input(stage, new Tail.All()), new RowWriter(table)).collector.write();
    }

    private Dataset<T> sort(Head head, Fn<? super T, ?> key, Object[] furtherKeys) {
        List<Fn<Object, Object>> keys = new ArrayList<>(List.of(erased(key)));
        for (Object further : furtherKeys) {
            keys.add((Fn<Object, Object>) further);
        }
        Fn<Object, Object> all = element -> {
            List<Object> values = new ArrayList<>(keys.size());
            for (Fn<Object, Object> each : keys) {
                values.add(each.apply(element));
            }
            return values;
        };
        var keyed = new Stage.Input(stage, new Tail.ByKey(keys.size() == 1 ? keys.getFirst() : all, false));
        return with(Stage.shuffle(head, new Stage.Input(Stage.shuffle(Head.SAMPLE, keyed), new Tail.All())));
    }

    private <E, R> Deferred<R> act(String kind, Tail tail, Fn<List<E>, R> finish) {
        Collector collector = new Action(pipeline, kind, new Stage.Input(stage, tail), null).collector;
        return new Closure.Awaited<>((Future<R>) collector.collect(tail.reducer(), finish), collector.sharedParts());
    }

    private Stage.Input by(Fn<? super T, ?> key) {
        return new Stage.Input(stage, new Tail.ByKey(erased(key), true));
    }

    private <R> Dataset<R> with(Stage next) {
        return new Dataset<>(pipeline, next);
    }

    private static Fn<Object, Object> erased(Fn<?, ?> function) {
        return (Fn<Object, Object>) function;
    }

    private static Fn.Binary<Object, Object, Object> erased(Fn.Binary<?, ?, ?> function) {
        return (Fn.Binary<Object, Object, Object>) function;
    }

    private static Fn.Binary<Object, Object, Object> returningFirst(Fn.Accumulator<?, ?> accumulator) {
        return (container, element) -> {
            ((Fn.Accumulator<Object, Object>) accumulator).add(container, element);
            return container;
        };
    }
}
