package idem.api.data;

import idem.api.Publisher;

/**
 * A function that can travel to the rows. Write a lambda or a method reference, or implement it with a record. It may capture
 * values and {@link Deferred}s, and the check refuses one that captures anything else. A change to what it captures fails the run.
 */
@FunctionalInterface
public interface Fn<T, R> {
    /** {@return the result for one argument} */
    R apply(T argument);

    /** The same with two arguments. */
    @FunctionalInterface
    interface Binary<A, B, R> {
        /** {@return the result for two arguments} */
        R apply(A first, B second);
    }

    /** The same with none. */
    @FunctionalInterface
    interface Source<R> {
        /** {@return a new result} */
        R get();
    }

    /** Changes its first argument. */
    @FunctionalInterface
    interface Accumulator<A, T> {
        /** Adds {@code element} to {@code container}. */
        void add(A container, T element);
    }

    /** Publishes results. */
    @FunctionalInterface
    interface Report {
        /** Is called once, when all that it captures has been computed. */
        void publishTo(Publisher results);
    }
}
