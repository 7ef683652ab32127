package idem.engine.calls;

import idem.api.Future;
import idem.api.spi.NamedFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one sender's requests to one receiver go. A {@link Stub} writes most {@link Flat} requests by itself, and calls {@link
 * #append} for the rest. For any other request it calls {@link #begin}, puts the arguments, and ends with {@link #send}, {@link
 * #call} or {@link #abandon}.
 */
public interface Outlet {
    /** The key of a request whose receiver is not merged. */
    long NO_KEY = Long.MAX_VALUE;

    /**
     * Adds a flat request to a run, {@link Stub#openCursor opens} the stub's cursor just past it, and returns where in that
     * page the caller must put its {@code stride} words.
     *
     * @param future its future, whose name is brief, or null if the method takes none
     */
    int append(int method, int stride, @Nullable NamedFuture<?> future, long key);

    /** Starts a request, and returns where its arguments go. */
    WordWriter begin(int method, long key);

    /** Ends a one-way request. */
    void send();

    /** Ends a request that has a future. */
    Future<?> call();

    /** Forgets the request that was begun, because an argument could not be encoded. */
    void abandon();

    /** Implements {@link idem.api.Merged#mark}. */
    void mark(long key);

    /** Implements {@link idem.api.Merged#close}. */
    void close();

    /** {@return the receiver's id} */
    long receiver();

    String receiverName();
}
