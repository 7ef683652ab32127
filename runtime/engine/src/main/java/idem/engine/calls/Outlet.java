package idem.engine.calls;

import idem.api.Future;
import org.jspecify.annotations.Nullable;

/**
 * Where one sender's requests to one receiver go. For a {@link Flat} request, a {@link Stub} tries {@link
 * #append}. For any other it calls {@link #checkKey} if the receiver is merged,
 * then {@link #begin}, puts the arguments, and ends with {@link #send}, {@link #call} or {@link #abandon}.
 */
public abstract class Outlet extends WordWriter {
    /** The key of a request whose receiver is not merged. */
    public static final long NO_KEY = Long.MAX_VALUE;

    /**
     * Adds a flat request to a run, and returns where the caller must put its {@code stride} words in {@link #array}. It
     * returns -1, and adds nothing, if a run can't carry that future.
     *
     * @param future its future, or this outlet if the method takes none
     */
    public abstract int append(int method, int stride, @Nullable Object future, long key);

    /** Throws if a request with this key may not be sent. */
    public abstract void checkKey(long key);

    public abstract void begin(int method);

    /** Ends a one-way request. */
    public abstract void send();

    /** Ends a request that has a future. */
    public abstract Future<?> call();

    /** Forgets the request that was begun, because an argument could not be encoded. */
    public abstract void abandon();

    /** Implements {@link idem.api.Merged#mark}. */
    public abstract void mark(long key);

    /** Implements {@link idem.api.Merged#close}. */
    public abstract void close();

    /** {@return the receiver's id} */
    public abstract long receiver();

    public abstract String receiverName();
}
