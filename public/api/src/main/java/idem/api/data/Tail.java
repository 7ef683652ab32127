package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a stage's tasks make the rows that they return out of their elements. */
sealed interface Tail {
    String REDUCER = "a reducer";
    String COLLECTOR = "a function of collect";
    String KEY = "a function for keys";

    interface Output extends Sink {
        /** Returns the rows, with marks on what they share. */
        Rows finish();

        /** Returns how many rows it has, unless it makes only one. */
        default int count() {
            return 0;
        }

        /** Returns what it keeps for the last of those. */
        default Object newest() {
            throw new IllegalStateException("a single total is never cut into pieces");
        }
    }

    /** An output with a row for each element. */
    abstract class Keeper implements Output {
        final List<Object> elements = new ArrayList<>();

        @Override
        public void accept(Object element) {
            elements.add(element);
        }

        @Override
        public int count() {
            return elements.size();
        }

        @Override
        public Object newest() {
            return elements.getLast();
        }
    }

    Output open(Watch watch);

    default List<Watch.Function> functions() {
        return List.of();
    }

    /** Returns what combines the values that two tasks have for one key, or null if they are only appended. */
    default Fn.@Nullable Binary<Object, Object, Object> reducer() {
        return null;
    }

    /** Keeps the elements. */
    record All() implements Tail {
        @Override
        public Output open(Watch watch) {
            return new Keeper() {
                @Override
                public Rows finish() {
                    return watch.mark(Rows.unkeyed(elements.size(), Columns.of(elements.toArray())), false);
                }
            };
        }
    }

    /**
     * Makes one value of the elements, if there are any.
     *
     * @param empty makes a container; without it, the start is a copy of the first element, which others may share
     */
    record Fold(
            Fn.@Nullable Source<Object> empty,
            Fn.Binary<Object, Object, Object> next,
            Fn.Binary<Object, Object, Object> reducer)
            implements Tail {
        @Override
        public Output open(Watch watch) {
            List<Object> total = new ArrayList<>(1);
            var reductions = new Reductions(next, watch, List.of(total));
            return new Output() {
                @Override
                public void accept(Object element) {
                    if (total.isEmpty()) {
                        total.add(empty == null ? reductions.first(element) : next.apply(empty.get(), element));
                    } else if (empty == null) {
                        total.set(0, reductions.next(total.getFirst(), element));
                    } else {
                        total.set(0, next.apply(total.getFirst(), element));
                    }
                }

                @Override
                public Rows finish() {
                    if (total.isEmpty()) {
                        return Rows.none();
                    }
                    return empty == null
                            ? reductions.mark(Keys.hashed(new Object[] {0}, total.toArray()))
                            : Container.rowOf(total.getFirst(), watch.numbersOfShared(total.getFirst()));
                }
            };
        }

        @Override
        public List<Watch.Function> functions() {
            return List.of(new Watch.Function(empty == null ? REDUCER : COLLECTOR, this));
        }
    }

    /** Reduces by key, before anything is shuffled. */
    record Combine(Fn<Object, Object> key, Fn<Object, Object> value, Fn.Binary<Object, Object, Object> reducer)
            implements Tail {
        @Override
        public Output open(Watch watch) {
            var totals = new KeyedTotals(reducer, watch);
            return new Output() {
                @Override
                public void accept(Object element) {
                    totals.add(key.apply(element), value.apply(element));
                }

                @Override
                public int count() {
                    return totals.count();
                }

                @Override
                public Object newest() {
                    return totals.newest();
                }

                @Override
                public Rows finish() {
                    return totals.toRows();
                }
            };
        }

        @Override
        public List<Watch.Function> functions() {
            return List.of(
                    new Watch.Function(KEY, key),
                    new Watch.Function("the function for the values of a reduceByKey", value),
                    new Watch.Function(REDUCER, reducer));
        }
    }

    /** Places each element by its key's hash. One that is to be sorted gets its place later. */
    record ByKey(Fn<Object, Object> key, boolean isHashed) implements Tail {
        @Override
        public Output open(Watch watch) {
            List<Object> keys = new ArrayList<>();
            return new Keeper() {
                @Override
                public void accept(Object element) {
                    keys.add(key.apply(element));
                    super.accept(element);
                }

                @Override
                public Rows finish() {
                    Rows rows = isHashed
                            ? Keys.hashed(keys.toArray(), elements.toArray())
                            : Rows.keyed(new int[keys.size()], keys.toArray(), elements.toArray());
                    return watch.mark(rows, isHashed);
                }
            };
        }

        @Override
        public List<Watch.Function> functions() {
            return List.of(new Watch.Function(KEY, key));
        }
    }
}
