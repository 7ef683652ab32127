package idem.engine.calls;

import idem.api.Future;

/**
 * Where one sender's requests to one receiver go. For each request a {@link Stub} calls {@link #checkKey} if the receiver
 * is merged, then {@link #begin}, puts the arguments, and ends with {@link #send}, {@link #call} or {@link #abandon}.
 */
public abstract class Outlet extends WordWriter {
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
