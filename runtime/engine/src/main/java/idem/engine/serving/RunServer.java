package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Fold;
import idem.engine.channels.Inbox;
import idem.engine.channels.OpenRun;
import idem.engine.frames.ContinuationContext;
import org.jspecify.annotations.Nullable;

/** Serves flat requests in the loop that was generated for their method, until one needs more than a plain call. */
final class RunServer extends OpenRun {
    private ActiveObject object;
    private ContinuationContext strand = ContinuationContext.current();

    /** How many requests the last {@link #serve} began, and who sent the last of them. */
    int served;

    long lastSender;

    /** Takes any object, to stand in until the first is served. */
    RunServer(ActiveObject nobody) {
        object = nobody;
    }

    /** Serves one request or more, and returns what the last one threw, if anything. */
    @Nullable
    Throwable serve(ActiveObject receiver, Inbox inbox, int mostRequests, ContinuationContext running) {
        object = receiver;
        strand = running;
        receiver.interrupted = false;
        open(inbox, mostRequests);
        long before = receiver.served;
        Throwable failure = null;
        try {
            requireNonNull(receiver.protocol).dispatchRun(requireNonNull(receiver.state), method(), this);
        } catch (Throwable thrown) {
            failure = thrown;
        }
        served = (int) (receiver.served - before);
        receiver.cohort.served[method()] += served;
        lastSender = senderAt(first() + Math.max(served - 1, 0) * step());
        if (receiver.recording != null) {
            receiver.recording.run(this, method(), served, this::senderAt);
        }
        close(served);
        return failure;
    }

    @Override
    public long historyAt(int at) {
        return Fold.of(object.history, (senderAt(at) << 16) + method());
    }

    @Override
    public void begin(long history) {
        object.beginRequest(history);
    }

    @Override
    public boolean goesOnTo(int at) {
        return hasRequestAt(at) && !object.interrupted && !strand.suspending();
    }
}
