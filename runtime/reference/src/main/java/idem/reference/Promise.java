package idem.reference;

import idem.api.spi.Activity;
import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import idem.verifier.outcome.Wait;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The future of a request or a task. It is filled with the words of what the request returned, which may be another future. */
final class Promise<T> extends NamedFuture<T> {
    private static final WeakReference<Object> NOTHING = new WeakReference<>(null);
    private static final String[] NO_ROUTE = {};

    /** Where its failure came from. It is set before the reply is. */
    String[] route = NO_ROUTE;

    /** The object that has yet to reply, unless it is a task's. */
    volatile @Nullable ActiveObject debtor;

    private String abandonedIn = "";
    private volatile @Nullable Throwable abandonedFor;

    private String callee;
    private String method;
    private final List<Runnable> waiters = new ArrayList<>();
    private volatile @Nullable Words reply;
    private volatile WeakReference<Object> shared = NOTHING;
    /** Itself, or a future that its reply is known to lead to, by way of any number of others. */
    private volatile Promise<?> furthest = this;

    Promise(long caller, long number, String callee, String method) {
        super(caller, number);
        this.callee = callee;
        this.method = method;
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The callee's signature fixes the type, and a result may be null.
    public T get() {
        return (T) ((ActiveObject) Activity.current()).await(this, false);
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // As above.
    protected T getShared() {
        return (T) ((ActiveObject) Activity.current()).await(this, true);
    }

    /** Decodes the reply for an object that only reads it, or returns what another such object has. */
    @Nullable
    Object decodeShared(Words words) {
        Object answer = shared.get();
        if (answer == null) {
            var decoder = new Decoder(words);
            answer = decoder.value();
            if (answer instanceof Ready<?> && decoder.wasShareable()) {
                shared = new WeakReference<>(answer);
            }
        }
        return answer;
    }

    /** Says whose reply a future is that a tape had named before its request was sent. */
    Promise<T> of(String knownCallee, String knownMethod) {
        callee = knownCallee;
        method = knownMethod;
        return this;
    }

    Promise<?> furthest() {
        return furthest;
    }

    /** Spares later readers the walk to the future that has this one's value. */
    void leadsTo(Promise<?> end) {
        furthest = end;
    }

    synchronized void fill(Words words) {
        debtor = null;
        reply = words;
        waiters.forEach(Runnable::run);
        waiters.clear();
    }

    /** Hears that its task has run out of stack or heap. Allocates nothing. */
    void abandon(String place, Throwable cause) {
        abandonedIn = place;
        abandonedFor = cause;
    }

    Stranded.@Nullable Setback setback() {
        Throwable cause = abandonedFor;
        return cause == null || reply != null ? null : new Stranded.Setback(abandonedIn, cause);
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
