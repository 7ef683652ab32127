package idem.engine.channels;

import idem.api.Future;
import idem.engine.calls.Protocol;
import idem.engine.calls.WordReader;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiving end of a channel, and the queue of what has come and has not been served. */
public final class Inbox extends WordReader {
    private static final int CACHE_LINE_WORDS = 16;
    private static final int WARM_WORDS = 16 * CACHE_LINE_WORDS;

    /** This many requests in a row that carry one future are taken for a phase of the program. */
    private static final int LEAST_PHASE_MENTIONS = 8;

    final Channel channel;
    private final Post post;

    /** Every request needs this, and the channel would be one more cache line to fetch. */
    private final long sender;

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

    /** The number of the future that was read last, and how often in a row it has been. */
    private long phaseNumber;

    private int phaseMentions;
    private int end;
    private @Nullable Overflow overflow;

    /** Reading up to here needs no {@link #tidy}. It is never past {@link #end}. */
    private int tidyAt;

    @SuppressWarnings("UnusedVariable") // It keeps the JIT from removing the loads of warmUp.
    private int warmth;

    private int entryEnd;
    private boolean discarding;
    private @Nullable Runnable waiter;
    /** Null while the queue is empty whenever more comes. */
    private @Nullable QueueDelay delay;

    Inbox(Post post, Channel channel) {
        this.post = post;
        this.channel = channel;
        sender = channel.sender();
    }

    public long sender() {
        return sender;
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
        if (at >= tidyAt) {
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

    /** Names the future that was read last, or else the first that is queued, if there is one. */
    public @Nullable FutureName phase() {
        Cell cell = attached.peekFirst();
        return cell == null ? null : cell.name();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Says whether a request is queued, and not only marks. */
    public boolean hasRequest() {
        gather();
        for (int entry = at; entry < end; entry = Entry.end(words, entry)) {
            if (Entry.code(words[entry]) < Entry.REPLY) {
                return true;
            }
        }
        return false;
    }

    /** Counts the queued requests, one by one. */
    public int countRequests() {
        gather();
        int count = 0;
        for (int entry = at; entry < end; entry = Entry.end(words, entry)) {
            count += Entry.code(words[entry]) < Entry.REPLY ? 1 : 0;
        }
        return count;
    }

    /** Drops all that is queued or ever comes, because the receiver has halted. Its senders must not be held up. */
    public void discard() {
        discarding = true;
        overflow = null;
        at = end;
        tidy();
    }

    /** Queues a request of the wiring's. */
    public void preload(int method, int[] arguments, long future, List<Cell> mentioned) {
        int length = arguments.length + (future < 0 ? 0 : 2);
        if (words.length - end < 2 + length) {
            words = Arrays.copyOf(words, Math.addExact(end + end / 2, 2 + length));
        }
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
        if (cell != null && cell.number() == number && cell.caller() == caller) {
            phaseMentions++;
            return cell;
        }
        if (number != phaseNumber) {
            post.phaseEnded |= phaseMentions >= LEAST_PHASE_MENTIONS;
            phaseNumber = number;
            phaseMentions = 0;
        }
        return advanceTo(caller, number);
    }

    /** Estimates how long words that arrive now will wait before they are served. Ask before they are added. */
    long slackNs(long nowNs) {
        if (isEmpty()) {
            delay = null;
            return 0;
        }
        if (delay == null) {
            delay = new QueueDelay();
        }
        return delay.onArrival(consumed(), received, nowNs);
    }

    /** Takes what an outbox of the same shard has gathered. */
    void takeFrom(Outbox outbox) {
        int count = outbox.size();
        attach(outbox.attached);
        add(outbox.detach(), count);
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
        int[] array = post.buffers().take(length);
        in.copyTo(array, 0, length);
        if (startHash + StreamHash.of(array, (int) overlap, start) != hash) {
            throw new DivergenceException(channel, "a replay sent other messages than were sent before");
        }
        int count = length - (int) overlap;
        if (overlap > 0) {
            System.arraycopy(array, (int) overlap, array, 0, count);
        }
        hash = endHash;
        attach(mentioned);
        add(array, count);
        return count > 0;
    }

    /** Moves the whole queue into {@link #array}. No entry may be open. */
    private void gather() {
        Overflow rest = overflow;
        if (rest == null) {
            return;
        }
        words = post.buffers().exchange(words, at, end, Math.addExact(end - at, rest.words()));
        end -= at;
        at = 0;
        tidyAt = 0;
        while (rest.words() > 0) {
            Overflow.Piece piece = rest.removeFirst();
            System.arraycopy(piece.array(), 0, words, end, piece.end());
            end += piece.end();
            post.buffers().give(piece.array());
        }
        overflow = null;
    }

    /** Leaves the queue's arrays as they are: a new, large one would live just long enough to be promoted. */
    void copyQueueTo(WordBuffer out) {
        out.append(words, at, end);
        if (overflow != null) {
            overflow.copyTo(out);
        }
    }

    void restore(int[] queue) {
        words = queue;
        end = queue.length;
    }

    @SuppressWarnings("ReferenceEquality") // One cell serves any number of mentions in a row.
    private void attach(List<Cell> cells) {
        for (int i = 0; i < cells.size(); i++) {
            if (attached.peekLast() != cells.get(i)) {
                attached.addLast(cells.get(i));
            }
        }
    }

    /** Queues the first {@code count} words of an array that nobody else holds. */
    private void add(int[] array, int count) {
        received += count;
        post.receivedWords += count;
        if (words.length == 0) {
            words = array;
            end = count;
        } else if (count == 0 || (overflow == null && words.length - end >= count)) {
            System.arraycopy(array, 0, words, end, count);
            end += count;
            post.buffers().give(array);
        } else {
            if (overflow == null) {
                overflow = new Overflow();
            }
            post.buffers().give(overflow.add(array, count));
        }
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
        if (at == end) {
            nextArray();
        }
        long consumed = consumed();
        if (consumed >= creditAt) {
            creditAt = consumed + post.credit(this, consumed);
        }
        tidyAt = at + (int) Math.min(Math.min(end - at, WARM_WORDS), creditAt - consumed);
        warmUp();
    }

    private long consumed() {
        return received - (end - at) - (overflow == null ? 0 : overflow.words());
    }

    private void nextArray() {
        post.buffers().give(words);
        at = 0;
        if (overflow == null) {
            words = Buffers.NONE;
            end = 0;
            attached.clear();
            firstAttached = null;
            return;
        }
        Overflow.Piece piece = overflow.removeFirst();
        words = piece.array();
        end = piece.end();
        if (overflow.words() == 0) {
            overflow = null;
        }
    }

    /**
     * Fetches the next few cache lines all at once. A merge reads too many queues in turn for the processor to see a
     * pattern, and would wait for memory at each line.
     */
    private void warmUp() {
        int sum = 0;
        for (int i = at + CACHE_LINE_WORDS; i < tidyAt; i += CACHE_LINE_WORDS) {
            sum += words[i];
        }
        warmth = sum;
    }
}
