package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.engine.blocks.BlockPool;
import idem.engine.calls.WordReader;
import org.jspecify.annotations.Nullable;

/** Reads the first entry of an inbox, if that is not a run. A shard has one, since it has one entry open at a time. */
public final class EntryReader extends WordReader {
    private @Nullable Inbox inbox;
    private int code;
    private int end;
    private boolean hasReadFuture;

    EntryReader() {}

    /** Returns a method's number, or one of the codes in {@link Entry}. */
    public int code() {
        return code;
    }

    /** Returns where the entry's unread words start in {@link #array}. */
    public int cursor() {
        return at;
    }

    public int end() {
        return end;
    }

    /** Says whether any of the entry's words that have been read named a future. */
    public boolean hasReadFuture() {
        return hasReadFuture;
    }

    /** Removes the entry from its inbox. */
    public void finish() {
        requireNonNull(inbox).removeEntry(end);
        inbox = null;
        words = BlockPool.NONE;
    }

    @Override
    protected Future<?> future(long caller, long number) {
        hasReadFuture = true;
        return requireNonNull(inbox).readFuture(caller, number);
    }

    void open(Inbox from) {
        if (inbox != null) {
            throw new IllegalStateException("a request is being read already");
        }
        inbox = from;
        hasReadFuture = false;
        words = from.array();
        code = Entry.code(words[from.at]);
        at = Entry.start(words, from.at);
        end = Entry.end(words, from.at);
    }
}
