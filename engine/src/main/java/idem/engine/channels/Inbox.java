package idem.engine.channels;

import idem.api.Future;
import idem.engine.calls.Protocol;
import idem.engine.calls.WordReader;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.wire.WordCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiving end of a channel, and the queue of what has come and has not been served. */
public final class Inbox extends WordReader {
    final Channel channel;
    private final Post post;

    /** How many words have come, and, if from another shard, their hash. */
    long received;

    long hash;

    /** The sender gets more credit once this many words have been consumed. */
    long creditAt = Post.LEAST_WINDOW_WORDS / 2;

    /** For a merged receiver: the last key that it has seen from this sender, and whether that has closed. */
    long lastKey = Long.MIN_VALUE;

    boolean closed;

    /** The futures that the queued words may mention, in order. Holding them here keeps their values. */
    final ArrayDeque<Cell> attached = new ArrayDeque<>(0);

    private @Nullable Cell firstAttached;
    private int end;
    private int entryEnd;
    private boolean discarding;
    private @Nullable Runnable waiter;

    Inbox(Post post, Channel channel) {
        this.post = post;
        this.channel = channel;
    }

    public long sender() {
        return channel.sender();
    }

    public boolean isEmpty() {
        return at == end;
    }

    /** Runs {@code action} once, when more comes. */
    public void whenWritten(Runnable action) {
        waiter = action;
    }

    /** Starts reading the first entry, and returns its code. Nothing is added to the queue until {@link #finish}. */
    public int open() {
        int[] array = words;
        int first = at;
        entryEnd = Entry.end(array, first);
        at = Entry.start(array, first);
        return Entry.code(array[first]);
    }

    /** Returns where the unread words of the open entry start in {@link #array}. */
    public int cursor() {
        return at;
    }

    public int entryEnd() {
        return entryEnd;
    }

    /** Removes the open entry. */
    public void finish() {
        at = entryEnd;
        if (received - (end - at) >= creditAt || at == end) {
            tidy();
        }
    }

    /** Takes any marks and close from the front, and returns the lowest key that the sender can still be served at. */
    public long nextKey(Protocol protocol) {
        while (at < end) {
            int code = Entry.code(words[at]);
            if (code < Entry.REPLY) {
                int start = Entry.start(words, at);
                lastKey = protocol.longKey(code) ? Words.getLong(words, start) : words[start];
                break;
            }
            if (open() == Entry.MARK) {
                lastKey = getLong();
            } else {
                closed = true;
            }
            finish();
        }
        return lastKey;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Says whether a request is queued, and not only marks. */
    public boolean hasRequest() {
        for (int entry = at; entry < end; entry = Entry.end(words, entry)) {
            if (Entry.code(words[entry]) < Entry.REPLY) {
                return true;
            }
        }
        return false;
    }

    /** Counts the queued requests, one by one. */
    public int countRequests() {
        int count = 0;
        for (int entry = at; entry < end; entry = Entry.end(words, entry)) {
            count += Entry.code(words[entry]) < Entry.REPLY ? 1 : 0;
        }
        return count;
    }

    /** Drops all that is queued or ever comes, because the receiver has halted. Its senders must not be held up. */
    public void discard() {
        discarding = true;
        at = end;
        tidy();
    }

    /** Queues a request of the wiring's. */
    public void preload(int method, int[] arguments, long future, List<Cell> mentioned) {
        int length = arguments.length + (future < 0 ? 0 : 2);
        makeRoom(2 + length);
        words[end] = Entry.LONG << 16 | method;
        words[end + 1] = length;
        System.arraycopy(arguments, 0, words, end + 2, arguments.length);
        if (future >= 0) {
            Words.setLong(words, end + length, future);
        }
        end += 2 + length;
        attached.addAll(mentioned);
    }

    @Override
    protected Future<?> future(long caller, long number) {
        Cell cell = firstAttached;
        return cell != null && cell.number() == number && cell.caller() == caller ? cell : advanceTo(caller, number);
    }

    /** Takes what an outbox of the same shard has gathered, and its very array if this queue is empty. */
    void takeFrom(Outbox outbox) {
        int count = outbox.size();
        attach(outbox.attached);
        int[] array = outbox.detach();
        if (words.length == 0) {
            words = array;
        } else {
            makeRoom(count);
            System.arraycopy(array, 0, words, end, count);
            post.buffers().give(array);
        }
        added(count);
    }

    /** Takes the new part of a segment from another shard, and says whether there was any. */
    boolean take(long start, long startHash, long endHash, WordCursor in, List<Cell> mentioned) {
        int length = in.getInt();
        long overlap = received - start;
        if (overlap > length) {
            in.seek(in.position() + length);
            return false;
        }
        if (overlap < 0) {
            throw new DivergenceException(channel, "some of its messages are missing");
        }
        makeRoom(length);
        in.copyTo(words, end, length);
        if (startHash + Channel.hash(words, end, end + (int) overlap, start) != hash) {
            throw new DivergenceException(channel, "a replay sent other messages than were sent before");
        }
        int count = length - (int) overlap;
        if (overlap > 0) {
            System.arraycopy(words, end + (int) overlap, words, end, count);
        }
        hash = endHash;
        attach(mentioned);
        added(count);
        return count > 0;
    }

    int queueStart() {
        return at;
    }

    int queueEnd() {
        return end;
    }

    void restore(int[] queue) {
        words = queue;
        end = queue.length;
    }

    private void attach(Collection<Cell> cells) {
        for (Cell cell : cells) {
            attached.addLast(cell);
        }
    }

    private void added(int count) {
        end += count;
        received += count;
        if (discarding || at == end) {
            at = end;
            tidy();
        } else if (channel.replies()) {
            fillFutures();
        } else if (waiter != null) {
            waiter.run();
            waiter = null;
        }
    }

    private void fillFutures() {
        while (!isEmpty()) {
            var _ = open();
            var name = new FutureName(channel.receiver(), getLong());
            Cell[] nested = new Cell[words[entryEnd - 1]];
            int valueEnd = entryEnd - 1 - nested.length * Entry.NAME_WORDS;
            int[] value = Arrays.copyOfRange(words, at, valueEnd);
            at = valueEnd;
            for (int i = 0; i < nested.length; i++) {
                nested[i] = advanceTo(getLong(), getLong());
            }
            post.futures().reply(name, value, nested);
            finish();
        }
    }

    /** The futures in the words are a subsequence of those attached, which also has those of dropped repeats. */
    private Cell advanceTo(long caller, long number) {
        Cell cell = attached.getFirst();
        while (cell.number() != number || cell.caller() != caller) {
            attached.removeFirst();
            cell = attached.getFirst();
        }
        firstAttached = cell;
        return cell;
    }

    private void tidy() {
        long consumed = received - (end - at);
        if (consumed >= creditAt) {
            creditAt = consumed + post.credit(this, consumed) / 2;
        }
        if (at == end) {
            post.buffers().give(words);
            words = Buffers.NONE;
            at = 0;
            end = 0;
            attached.clear();
            firstAttached = null;
        }
    }

    private void makeRoom(int more) {
        if (words.length - end < more) {
            int queued = end - at;
            // Room to spare keeps a queue that never empties from being copied at every segment.
            words = post.buffers().exchange(words, at, end, Math.addExact(queued + queued / 2, more));
            at = 0;
            end = queued;
        }
    }
}
