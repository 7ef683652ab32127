package idem.api;

/**
 * Extended by the interface of an object that serves many senders by ascending key. The first parameter of each of its
 * requests, an {@code int} or a {@code long}, is the key. Equal keys are served in the senders' wiring order.
 *
 * <p>A request is served only when no other sender can still send one that goes before it. So a sender with nothing to
 * say must {@link #mark} its progress or {@link #close}. A key or mark below the sender's last, or anything after
 * {@code close}, throws {@link IllegalStateException} in the sender. The wiring's requests and the object's calls to
 * itself are served first whatever their keys, and their marks are ignored.
 */
public interface Merged {
    /** Promises that this sender will send no key below {@code key}. The receiving class never sees this call. */
    default void mark(long key) {
        throw new IllegalStateException("mark is called on a reference, not on the object behind it");
    }

    /** Promises that this sender will send nothing more. The receiving class never sees this call. */
    default void close() {
        throw new IllegalStateException("close is called on a reference, not on the object behind it");
    }
}
