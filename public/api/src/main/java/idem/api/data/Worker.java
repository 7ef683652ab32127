package idem.api.data;

import idem.api.Future;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link Driver} asks of the objects of a stage. Requests that run the program's functions are one-way, so that an exception fails the run. */
interface Worker extends Inlet {
    /**
     * What a stage is to do with its blocks.
     *
     * @param route null if the rows go to the {@link Collector}
     * @param ranges null unless they go to a sort
     */
    record Orders(
            Closure work,
            @Nullable Closure reducer,
            Job.Overhead overhead,
            @Nullable Route route,
            @Nullable Ranges ranges) {}

    /** Hears from the wiring that something else holds a part of the list that it reads, and gets new {@link Rows#marks} for each of its blocks. */
    void shareSources(List<Object> marks);

    /** Takes the buckets from {@code from} up to {@code to}. The first pass may keep fewer. */
    void load(@Nullable Closure reducer, int from, int to, boolean isFirst, long roomBytes);

    Future<Buckets.Census> census();

    /** Takes one bucket of a join, or one block that is to be sorted, and works on its left rows as they come. */
    void stream(Orders orders, int bucket);

    /** Works on its blocks from {@code from} up to {@code to}. */
    void emit(Orders orders, int from, int to);

    /** Lets go of its buckets. */
    Future<Boolean> clear();
}
