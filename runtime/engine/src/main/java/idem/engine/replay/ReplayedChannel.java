package idem.engine.replay;

import static java.util.Objects.requireNonNull;

import idem.api.Merged;
import idem.api.spi.Misuse;
import idem.engine.calls.Protocol;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** What a replay must know of a channel: how its requests are numbered, and what it would refuse. */
final class ReplayedChannel {
    final Protocol protocol;

    /** Whether the arguments of a request are being written, which can run the program's code. */
    boolean isBusy;

    private final String receiverName;
    private long lastKey;
    private boolean isClosed;

    ReplayedChannel(Protocol protocol, String receiverName, long lastKey, boolean isClosed) {
        this.protocol = protocol;
        this.receiverName = receiverName;
        this.lastKey = lastKey;
        this.isClosed = isClosed;
    }

    /** Takes a request, a mark or a close for another object, which is merged. */
    void admit(Method method, @Nullable Object[] arguments) {
        boolean closes = method.getDeclaringClass() == Merged.class && arguments.length == 0;
        long key = closes ? lastKey : ((Number) requireNonNull(arguments[0])).longValue();
        if (isClosed || key < lastKey) {
            throw isClosed ? Misuse.alreadyClosed(receiverName) : Misuse.keyDecreased(receiverName, lastKey, key);
        }
        lastKey = key;
        isClosed = closes;
    }
}
