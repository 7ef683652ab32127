package idem.verifier.program;

import idem.api.spi.Misuse;
import idem.verifier.runtime.Forwarder;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * What stands behind a reference. References are equal if they lead to the same object, and print as its name.
 *
 * @param holder the id of the one object, or the wiring, that may call through it
 */
public record WiredReference(long id, String name, long holder) {
    /** Returns what stands behind {@code object}, or null if it is not a reference. */
    public static @Nullable WiredReference behind(@Nullable Object object) {
        return object instanceof Forwarder forwarder ? Forwarder.targetOf(forwarder) : null;
    }

    /** Makes a reference that a program can call. */
    public <T> T as(Class<T> type) {
        return Forwarder.of(type, this);
    }

    /** Returns what stands behind a reference to the same object, for another to hold. */
    public WiredReference heldBy(long other) {
        return new WiredReference(id, name, other);
    }

    /** Sends a request, a mark or a close, and returns the request's future if it has one. */
    public @Nullable Object send(Method method, @Nullable Object[] arguments) {
        WiredActivity caller = WiredActivity.running();
        if (caller.id() != holder) {
            throw Misuse.foreignReference(name);
        }
        return caller.send(id, method, arguments);
    }
}
