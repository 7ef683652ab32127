package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.engine.blocks.BlockPool;
import idem.engine.calls.Protocol;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.ByteSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiving end of a channel, and the queue of what has come and has not been served. */
public final class Inbox extends WordQueue {
    /** This many requests in a row that carry one future are taken for a phase of the program. */
    private static final int LEAST_PHASE_MENTIONS = 8;

    /** Keeping a shorter segment in its batch would cost more than unpacking it does. */
    private static final int LEAST_PACKED_WORDS = 64;

    final Channel channel;
    private final ChannelTable channelTable;

    /** Every segment needs these, and the channel would be one more cache line to fetch. */
    private final long sender;

    private final long receiver;
    private final boolean replies;

    /** The position up to which words have come, and, if from another shard, their hash. */
    long received;

    long hash;

    /** Whether its sender has yet to {@link CatchUp}. */
    boolean doubted;

    /** The position of the first word that is still queued. */
    long consumed;

    /** Its part of {@link ChannelTable#queuedWords}. */
    long countedWords;

    /** The sender gets more credit once words have been consumed up to here. */
    long creditAt = ChannelTable.LEAST_WINDOW_WORDS / 2;
    /** The limit of the last credit that this incarnation sent to another shard, if any, and when it did. */
    long invited;

    long invitedNs;

    /** For a merged receiver: the last key that it has seen from this sender, and whether that has closed. */
    long lastKey = Long.MIN_VALUE;

    boolean closed;

    /** What the last checkpoint has of the queue, if that is worth building on. */
    @Nullable
    SavedQueue saved;

    /** The futures that the queued words may mention, in order. Holding them keeps their values. Most often there is one. */
    private @Nullable Cell firstAttached;

    private @Nullable ArrayDeque<Cell> laterAttached;

    /** The number of the future that was read last, and how often in a row it has been. */
    private long phaseNumber;

    private long phaseMentions;
    /** Only in a merge's sorted inbox, whose run is an index: the requests that it points to. */
    private int[] rows = BlockPool.NONE;

    private int rowWords;
    /** Its number for a sender in the same shard, or -1. */
    int row = -1;

    private int entryEnd;
    private boolean discarding;
    private @Nullable Runnable waiter;
    /** Null while the queue is empty whenever more comes. */
    private @Nullable QueueDelay delay;

    Inbox(ChannelTable channelTable, Channel channel) {
        this.channelTable = channelTable;
        this.channel = channel;
        sender = channel.sender();
        receiver = channel.receiver();
        replies = channel.replies();
    }

    public long sender() {
        return sender;
    }

    /** Runs {@code action} once, when more comes. */
    public void whenWritten(Runnable action) {
        waiter = action;
    }

    /** Says whether the first entry, which must exist, is a run. If so, it is read by {@link OpenRun}. */
    public boolean startsWithRun() {
        return load() && Entry.isRun(words[at]);
    }

    /** Starts reading the first entry, and returns its code. Nothing is added to the queue until {@link #finish}. */
    public int open() {
        var _ = load();
        int[] array = words;
        int first = at;
        entryEnd = Entry.end(array, first);
        consumed += entryEnd - first;
        at = Entry.start(array, first);
        return Entry.code(array[first]);
    }

    /** Returns where the first entry starts in {@link #array}, or its unread words if it is open. */
    public int cursor() {
        return at;
    }

    public int entryEnd() {
        return entryEnd;
    }

    /** Removes the open entry. */
    public void finish() {
        at = entryEnd;
        tidy();
    }

    /** Names the future that was read last, or else the first that is queued, if there is one. */
    public @Nullable FutureName phase() {
        return firstAttached == null ? null : firstAttached.name();
    }

    /** Says whether a request is queued, and not only marks. */
    public boolean hasRequest() {
        return countRequests() > 0;
    }

    /** Drops all that is queued or ever comes, because the receiver has halted. Its senders must not be held up. */
    public void discard() {
        discarding = true;
        clear();
        consumed = received;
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
        // The wiring has no outbox, so these lie before the stream's start, and earn no credit.
        consumed -= 2 + length;
        mentioned.forEach(this::attach);
    }

    @Override
    protected Future<?> future(long caller, long number) {
        var _ = enterPhase(number);
        phaseMentions++;
        return advanceTo(caller, number);
    }

    /** Notes that a request which carries this future is about to be served, and says whether that ends a phase. */
    boolean enterPhase(long number) {
        if (number == phaseNumber) {
            return false;
        }
        boolean ended = phaseMentions >= LEAST_PHASE_MENTIONS;
        channelTable.phaseEnded |= ended;
        phaseNumber = number;
        phaseMentions = 0;
        return ended;
    }

    /** Returns the future that the first entry, which is a run, carries. */
    @Nullable
    Cell futureOfRun() {
        return Entry.carriesFuture(words[at]) ? advanceTo(~words[at + 2], words[at + 3]) : null;
    }

    /** Removes some requests from the first entry, which is a run. */
    void removeFromRun(int requests) {
        int header = words[at];
        int positions = requests * Entry.stride(header);
        phaseMentions += Entry.carriesFuture(header) ? requests : 0;
        consumed += positions;
        at = Entry.skip(words, at, positions);
        tidy();
    }

    /** Takes any marks and close from the front, and returns the lowest key that the sender can still be served at. */
    long nextKey(Protocol protocol) {
        while (load()) {
            int code = Entry.code(words[at]);
            if (code != Entry.CLOSE) {
                lastKey = keyOfEntry(words, at, protocol);
            }
            if (code < Entry.REPLY) {
                break;
            }
            closed = open() == Entry.CLOSE;
            finish();
        }
        return lastKey;
    }

    /** Returns the lowest key that the sender can be served at after the first entry, which is a run. */
    long keyAfterRun(Protocol protocol) {
        int runEnd = Entry.end(words, at);
        if (runEnd < end) {
            return keyOfEntry(words, runEnd, protocol);
        }
        int[] behind = behindFront();
        if (behind != null) {
            return keyOfEntry(behind, 0, protocol);
        }
        return keyAt(words, runEnd - Entry.stride(words[at]), protocol.longKey(Entry.code(words[at])));
    }

    static long keyAt(int[] array, int request, boolean longKey) {
        return longKey ? Words.getLong(array, request) : array[request];
    }

    /** Estimates how long words that arrive now will wait before they are served. Ask before they are added. */
    long slackNs(long nowNs) {
        if (isEmpty()) {
            delay = null;
            return 0;
        }
        if (delay == null) {
            delay = new QueueDelay(consumed, nowNs);
        }
        return delay.onArrival(consumed, received, nowNs);
    }

    /** Queues a copy of the whole entries between two indexes. */
    void takeCopy(int[] entries, int from, int to) {
        int positions = Entry.positionsBetween(entries, from, to);
        int[] array = buffers().take(to - from);
        System.arraycopy(entries, from, array, 0, to - from);
        append(array, to - from, positions);
        arrived(positions);
    }

    /** Takes the new part of a segment from another shard, and says whether there was any. */
    boolean take(
            long start,
            long startHash,
            long endHash,
            int positions,
            ByteSource in,
            SharedBytes batch,
            List<Cell> mentioned) {
        int length = (int) in.unsigned();
        int packedBytes = in.getInt();
        int packedAt = in.position();
        in.seek(packedAt + packedBytes);
        long overlap = received - start;
        if (overlap > 0 && mayLackCredit(start, overlap > positions)) {
            channelTable.creditReplay(this);
        }
        if (overlap > positions) {
            return false;
        }
        if (overlap < 0) {
            throw new DivergenceException(channel, "some of its messages are missing");
        }
        var piece = new Piece(batch.part(packedAt, packedBytes), length, positions);
        int[] array = overlap > 0 || length < LEAST_PACKED_WORDS ? piece.array(channelTable.buffers()) : BlockPool.NONE;
        requireHash(startHash + StreamHash.of(array, 0, (int) overlap, start));

        hash = endHash;
        for (int i = 0; i < mentioned.size(); i++) {
            attach(mentioned.get(i));
        }
        if (piece.packed() != null) {
            channelTable.heldBatches.add(piece);
            append(piece);
        } else {
            int repeated = Entry.skip(array, 0, (int) overlap);
            if (repeated > 0) {
                System.arraycopy(array, repeated, array, 0, length - repeated);
            }
            append(array, length - repeated, positions - (int) overlap);
        }
        arrived(positions - (int) overlap);
        return overlap < positions;
    }

    /** Compares what the sender has sent, up to the end of what has come. */
    void requireHash(long sendersHash) {
        if (sendersHash != hash) {
            throw new DivergenceException(channel, "a replay sent other messages than were sent before");
        }
    }

    /** Takes the index of a round, and the first so many words of its rows, in arrays that nobody else holds. */
    void takeSorted(int[] index, int[] requests, int requestWords, @Nullable Cell future) {
        firstAttached = future;
        words = index;
        end = Entry.end(index, 0);
        received += end - Entry.payload(index, 0);
        rows = requests;
        rowWords = requestWords;
    }

    @Override
    BlockPool buffers() {
        return channelTable.buffers();
    }

    int[] rows() {
        return rows;
    }

    void writeRows(ImageWriter out) {
        out.writeInts(rows, 0, rowWords);
    }

    void readRows(ImageReader in) {
        rows = in.readInts();
        rowWords = rows.length;
    }

    /** Takes entries of which so many {@code positions} have been served. */
    void restore(int[] queue, int positions) {
        at = Entry.skip(queue, 0, positions);
        words = queue;
        end = queue.length;
    }

    boolean isOf(long otherSender, long otherReceiver, boolean ofReplies) {
        return sender == otherSender && receiver == otherReceiver && replies == ofReplies;
    }

    /** The audit of each pair's hashes covers only what has come, so this one covers the way from there to being served. */
    void requireNoneLost() {
        if (isEmpty() && consumed != received) {
            throw new InternalError((received - consumed) + " words of " + channel + " came, and were never served");
        }
    }

    void recount() {
        channelTable.queuedWords += received - consumed - countedWords;
        countedWords = received - consumed;
    }

    List<Cell> attached() {
        List<Cell> cells = new ArrayList<>();
        if (firstAttached != null) {
            cells.add(firstAttached);
        }
        if (laterAttached != null) {
            cells.addAll(laterAttached);
        }
        return cells;
    }

    @SuppressWarnings("ReferenceEquality") // One cell serves any number of mentions in a row.
    void attach(Cell cell) {
        if (firstAttached == null) {
            firstAttached = cell;
        } else if (cell != (laterAttached == null ? firstAttached : laterAttached.getLast())) {
            laterAttached = laterAttached == null ? new ArrayDeque<>(3) : laterAttached;
            laterAttached.addLast(cell);
        }
    }

    private static long keyOfEntry(int[] array, int entry, Protocol protocol) {
        int code = Entry.code(array[entry]);
        return code == Entry.CLOSE
                ? Long.MAX_VALUE
                : keyAt(array, Entry.payload(array, entry), code == Entry.MARK || protocol.longKey(code));
    }

    /**
     * Says whether a sender that repeats itself from {@code start} could be held back with nothing to prompt more credit. One
     * that begins again may have had no outbox when its credit came, and one that is {@code behind} may once have overrun it.
     */
    private boolean mayLackCredit(long start, boolean behind) {
        return (start == 0 && creditAt > ChannelTable.LEAST_WINDOW_WORDS / 2)
                || (behind && received > Math.max(invited, ChannelTable.LEAST_WINDOW_WORDS));
    }

    /** Sees to what follows when so many positions have been queued. */
    private void arrived(int positions) {
        channelTable.catchUp().trust(this);
        received += positions;
        channelTable.receivedWords += positions;
        recount();
        if (discarding || isEmpty()) {
            clear();
            consumed = received;
            tidy();
        } else if (replies) {
            fillFutures();
        } else if (waiter != null) {
            waiter.run();
            waiter = null;
        }
    }

    private void fillFutures() {
        while (!isEmpty()) {
            var _ = open();
            var name = new FutureName(receiver, getLong());
            Cell[] nested = new Cell[words[entryEnd - 1]];
            int valueEnd = entryEnd - 1 - nested.length * Entry.NAME_WORDS;
            int[] value = Arrays.copyOfRange(words, at, valueEnd);
            at = valueEnd;
            for (int i = 0; i < nested.length; i++) {
                nested[i] = advanceTo(getLong(), getLong());
            }
            channelTable.futures().reply(name, value, nested);
            finish();
        }
    }

    /** The futures in the words are a subsequence of those attached, which also has those of dropped repeats. */
    private Cell advanceTo(long caller, long number) {
        Cell cell = requireNonNull(firstAttached);
        while (cell.number() != number || cell.caller() != caller) {
            cell = requireNonNull(laterAttached).removeFirst();
            firstAttached = cell;
            laterAttached = laterAttached.isEmpty() ? null : laterAttached;
        }
        return cell;
    }

    private void tidy() {
        if (at == end) {
            leaveFront();
        }
        if (consumed >= creditAt) {
            creditAt = consumed + channelTable.credit(this, consumed);
            if (discarding) {
                channelTable.tellOfHalt(this);
            }
        }
    }

    private void leaveFront() {
        dropFront();
        recount();
        if (saved != null) {
            saved.dropServed(consumed);
        }
        if (isEmpty()) {
            requireNoneLost();
            firstAttached = null;
            laterAttached = null;
            saved = null;
            if (rowWords > 0) {
                channelTable.buffers().give(rows);
                rows = BlockPool.NONE;
                rowWords = 0;
            }
        }
    }
}
