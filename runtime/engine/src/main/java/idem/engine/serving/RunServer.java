package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.spi.NamedFuture;
import idem.engine.calls.FlatLayout;
import idem.engine.calls.Fold;
import idem.engine.calls.Words;
import idem.engine.channels.Inbox;
import idem.engine.channels.OpenRun;
import idem.engine.frames.ContinuationContext;
import idem.engine.skipping.Profiler;
import org.jspecify.annotations.Nullable;

/** Serves flat requests in the loop that was generated for their method, until one needs more than a plain call. */
final class RunServer extends OpenRun {
    /** Rows of up to so many words are still in a core's own cache when they have been sorted. */
    private static final int MOST_CACHED_WORDS = 64 << 10;

    /** Keeps the JIT from leaving the reads of {@link #prefetchRows} out. */
    @SuppressWarnings("unused")
    private int prefetched;

    private final @Nullable TapeWriter tapes;
    private ActiveObject object;
    private ContinuationContext context = ContinuationContext.current();

    /** How many requests the last {@link #serve} began, and who sent the last of them. */
    int served;

    long lastSender;

    /** The object's count of requests when the run began, and how many since are on its profiler's tape. */
    private long before;

    private int taped;
    private final Runnable tapeBegun = this::tapeBegun;

    /** Takes any object, to stand in until the first is served. */
    RunServer(ActiveObject nobody, @Nullable TapeWriter tapes) {
        this.tapes = tapes;
        object = nobody;
    }

    /** Serves one request or more, and returns what the last one threw, if anything. */
    @Nullable
    Throwable serve(ActiveObject receiver, Inbox inbox, int mostRequests, ContinuationContext running) {
        object = receiver;
        context = running;
        receiver.interrupted = false;
        open(inbox, mostRequests);
        if (inbox.isSorted() && array().length > MOST_CACHED_WORDS) {
            prefetchRows();
        }
        before = receiver.served;
        Profiler profiler = receiver.profiler;
        if (profiler != null) {
            taped = 0;
            profiler.beforeResult(tapeBegun);
            if (future() != null) {
                profiler.metFuture();
            }
        }
        Throwable failure = null;
        try {
            requireNonNull(receiver.protocol).dispatchRun(requireNonNull(receiver.state), method(), this);
        } catch (Throwable thrown) {
            failure = thrown;
        }
        served = (int) (receiver.served - before);
        receiver.cohort.served[method()] += served;
        lastSender = senderAt(first() + Math.max(served - 1, 0) * step());
        if (profiler != null) {
            profiler.served(lastSender, method(), served);
            tapeBegun();
            profiler.beforeResult(null);
        }
        if (receiver.recording != null || tapes != null) {
            recordServed(receiver.recording);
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
        return hasRequestAt(at) && !object.interrupted && !context.suspending();
    }

    /** Taping each request as it begins would slow the loop for all objects. Those on a tape carry no future. */
    private void tapeBegun() {
        Profiler profiler = requireNonNull(object.profiler);
        if (profiler.isTaping()) {
            int words = FlatLayout.of(requireNonNull(object.protocol), method()).words();
            for (; taped < object.served - before; taped++) {
                int at = first() + taped * step();
                profiler.request(senderAt(at), method(), array(), rowAt(at), rowAt(at) + words);
            }
        }
    }

    private void recordServed(@Nullable ObjectRecording recording) {
        FlatLayout layout = FlatLayout.of(requireNonNull(object.protocol), method());
        NamedFuture<?> carried = (NamedFuture<?>) future();
        int futureTag = carried == null ? 0 : Words.briefTag(carried);
        int futureNumber = carried == null ? 0 : Words.briefNumber(carried);
        int[] arguments = new int[layout.words()];
        for (int i = 0, at = first(); i < served; i++, at += step()) {
            layout.expand(array(), rowAt(at), futureTag, futureNumber, arguments);
            if (recording != null) {
                recording.request(senderAt(at), method(), arguments, i == 0 ? carried : null);
            }
            if (tapes != null) {
                tapes.request(senderAt(at), method(), false, arguments, 0, arguments.length);
            }
        }
    }

    /** Sorted requests lie scattered. The processor overlaps the cache misses of this loop, as it can't those of the program's. */
    private void prefetchRows() {
        int[] words = array();
        int sum = 0;
        for (int at = first(); hasRequestAt(at); at += step()) {
            sum += words[rowAt(at)];
        }
        prefetched = sum;
    }
}
