package idem.engine.calls;

import idem.api.Future;
import org.jspecify.annotations.Nullable;

/** Some {@link Flat} requests of one method that are being served. {@link RunLoopWriter} shows how it is used. */
public abstract class Run {
    public abstract int[] array();

    /** {@return the first request's place} */
    public abstract int first();

    /** {@return how far each request's place is from the one before} */
    public abstract int step();

    /** {@return where the words of the request at that place start in {@link #array}} */
    public abstract int rowAt(int at);

    /** {@return the future that they all carry, if the method takes one} */
    public abstract @Nullable Future<?> future();

    /** {@return the receiver's history, with the sender and method of the request at {@code at} folded in} */
    public abstract long historyAt(int at);

    /** Counts a request as begun, with this as the receiver's history. */
    public abstract void begin(long history);

    /** Says whether there is a request at {@code at}, and whether nothing has happened that must be dealt with first. */
    public abstract boolean goesOnTo(int at);
}
