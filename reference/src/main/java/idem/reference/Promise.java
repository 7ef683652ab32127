package idem.reference;

import idem.api.spi.Activity;
import idem.api.spi.NamedFuture;
import idem.verifier.outcome.Wait;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The future of a request or a task. It is filled with the words of what the request returned, which may be another future. */
final class Promise<T> extends NamedFuture<T> {
    private final String callee;
    private final String method;
    private final List<Runnable> waiters = new ArrayList<>();
    private volatile @Nullable Words reply;

    Promise(long caller, long number, String callee, String method) {
        super(caller, number);
        this.callee = callee;
        this.method = method;
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The callee's signature fixes the type, and a result may be null.
    public T get() {
        return (T) ((ActiveObject) Activity.current()).await(this);
    }

    synchronized void fill(Words words) {
        reply = words;
        waiters.forEach(Runnable::run);
        waiters.clear();
    }

    /** Returns the reply, or null and will run {@code whenFilled}. */
    @Nullable
    Words poll(Runnable whenFilled) {
        if (reply != null) {
            return reply;
        }
        synchronized (this) {
            if (reply == null) {
                waiters.add(whenFilled);
            }
            return reply;
        }
    }

    String describeWait() {
        return Wait.replyOf(callee, method);
    }
}
