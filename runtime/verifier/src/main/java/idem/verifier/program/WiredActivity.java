package idem.verifier.program;

import idem.api.spi.Activity;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * An activity that runs on the wiring's own references, publishers and futures. The wiring and the reference executor
 * do; the engine replaces them with its own when it takes the first snapshot.
 */
public abstract class WiredActivity extends Activity {
    static WiredActivity running() {
        return (WiredActivity) current();
    }

    /** Returns the id of the object, or of the wiring. */
    public abstract long id();

    /** Sends a request, or a merged object's mark or close, and returns its future if it has one. */
    public abstract @Nullable Object send(long receiver, Method method, @Nullable Object[] arguments);

    /** Publishes a result whose name is known to be well formed and the publisher's own. */
    public abstract void publish(String name, byte[] content);

    /** Adds to a result that is yet to be published, whose name is likewise known to be good. */
    public abstract void append(String name, byte[] piece);

    /** Waits for the result of one of the wiring's requests. */
    public abstract @Nullable Object await(WiringFuture<?> future);
}
