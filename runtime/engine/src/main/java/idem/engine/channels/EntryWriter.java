package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.api.spi.NamedFuture;
import idem.engine.blocks.BlockPool;
import idem.engine.blocks.Blocks;
import idem.engine.calls.WordList;
import idem.engine.calls.WordWriter;
import idem.engine.futures.Cell;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes an entry that is not a run, behind the whole entries in an outbox's tail. One of these serves for entry after entry. */
final class EntryWriter extends WordWriter {
    /** The entry may yet move to another block, so its block mentions these only once it is whole. */
    private final List<Cell> futures = new ArrayList<>();

    private @Nullable Outbox outbox;
    private int start;
    private int code;
    private long key;

    void begin(Outbox into, int entryCode, long entryKey) {
        into.reserve(1);
        outbox = into;
        code = entryCode;
        key = entryKey;
        followTail(1);
    }

    int code() {
        return code;
    }

    long key() {
        return key;
    }

    void put(WordList values) {
        int at = claim(values.size());
        System.arraycopy(values.array(), 0, words, at, values.size());
        values.futures().forEach(this::attach);
    }

    /** Gives the entry its header, and returns how many words it has in all. */
    int finish() {
        int length = end - start - 1;
        if (length >= Entry.LONG) {
            var _ = claim(1);
            System.arraycopy(words, start + 1, words, start + 2, length);
            words[start + 1] = length;
        }
        words[start] = Entry.header(code, Math.min(length, Entry.LONG));
        Outbox into = requireNonNull(outbox);
        for (int i = 0; i < futures.size(); i++) {
            into.blocks.mention(into.tail, futures.get(i));
        }
        return end - start;
    }

    /** Lets go of the outbox, its page and the futures. */
    void close() {
        outbox = null;
        words = BlockPool.NONE;
        futures.clear();
    }

    @Override
    protected void makeRoom(int more) {
        int begun = end - start;
        requireNonNull(outbox).enlarge(begun, endAfter(more) - start);
        followTail(begun);
    }

    @Override
    protected void attach(NamedFuture<?> future) {
        futures.add(requireNonNull(outbox).escape(future));
    }

    private void followTail(int begun) {
        Outbox into = requireNonNull(outbox);
        words = into.blocks.array(into.tail);
        start = Blocks.first(into.tail) + into.used;
        end = start + begun;
        foreignWords = words.length - Blocks.first(into.tail) - into.capacity;
    }
}
