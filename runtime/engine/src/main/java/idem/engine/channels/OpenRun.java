package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.engine.blocks.BlockPool;
import idem.engine.calls.Run;
import idem.engine.futures.Cell;
import org.jspecify.annotations.Nullable;

/** The first few requests of the run at the front of an inbox. One of these serves for run after run. */
public abstract class OpenRun extends Run {
    private int[] words = BlockPool.NONE;
    private int[] rows = BlockPool.NONE;
    private @Nullable Inbox inbox;
    private @Nullable Cell future;
    private int method;
    private int first;
    private int end;
    private int step;
    private long sender;

    /** Whether the run is a merge's index, which gives each request's row and sender. */
    private boolean sorted;

    /** Returns the method of the run that an inbox starts with. */
    public static int methodOf(Inbox inbox) {
        return Entry.code(inbox.array()[inbox.cursor()]);
    }

    /** Starts on at most so many requests. Nothing is added to the queue until {@link #close}. */
    protected final void open(Inbox from, int mostRequests) {
        int entry = from.cursor();
        inbox = from;
        words = from.array();
        method = Entry.code(words[entry]);
        step = Entry.stride(words[entry]);
        sender = from.sender();
        sorted = from.isSorted();
        rows = sorted ? from.rows() : words;
        first = Entry.payload(words, entry);
        future = from.futureOfRun();
        // The turn ends as soon as a new phase has begun.
        int most = future != null && from.enterPhase(future.number()) ? 1 : mostRequests;
        end = first + Math.min(Entry.end(words, entry) - first, most * step);
    }

    /** Removes the requests that were served from the inbox. */
    protected final void close(int served) {
        requireNonNull(inbox).removeFromRun(served);
        words = BlockPool.NONE;
        rows = BlockPool.NONE;
        inbox = null;
        future = null;
    }

    public final int method() {
        return method;
    }

    @Override
    public final int[] array() {
        return rows;
    }

    @Override
    public final int rowAt(int at) {
        return sorted ? words[at] : at;
    }

    @Override
    public final int first() {
        return first;
    }

    @Override
    public final int step() {
        return step;
    }

    @Override
    public final @Nullable Future<?> future() {
        return future;
    }

    protected final long senderAt(int at) {
        return sorted ? words[at + 1] : sender;
    }

    protected final boolean hasRequestAt(int at) {
        return at < end;
    }
}
