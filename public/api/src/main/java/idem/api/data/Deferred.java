package idem.api.data;

import idem.api.Future;

/**
 * A value that is computed while the run goes on, such as a dataset's total. To broadcast it, capture it in a function. That
 * function then runs once the value is there, and reads it with {@link #get}.
 */
public sealed interface Deferred<T> permits Closure.Awaited, Closure.Slot, Closure.Present {
    /** {@return the reply of one of the program's own objects, in the form that a function can capture} */
    static <T> Deferred<T> of(Future<T> future) {
        return new Closure.Awaited<>(future, Future.of(SharedParts.none()));
    }

    /**
     * {@return the value} It costs no more than reading a field.
     *
     * @throws IllegalStateException except in an {@link Fn} that has captured it
     */
    default T get() {
        throw new IllegalStateException("only a pipeline's function that captures a Deferred can get() it;"
                + " use Pipeline.publish, or hand its future() to an object");
    }

    /** {@return the future by which the program's own objects wait for it} */
    Future<T> future();
}
