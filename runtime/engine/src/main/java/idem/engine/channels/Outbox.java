package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import idem.engine.calls.Outlet;
import idem.engine.calls.Protocol;
import idem.engine.calls.Stub;
import idem.engine.calls.WordList;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.wire.ByteSource;
import idem.engine.wire.ByteWriter;
import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sending end of a channel. */
public final class Outbox extends Outlet {
    private static final int NO_ENTRY = -1;

    final Channel channel;
    final int receiverShard;
    private final ChannelTable channelTable;

    /** The position up to which words have left, and, if they left the shard, their hash. */
    long position;

    long hash;

    /** The position up to which the receiver has invited words. */
    long credit = ChannelTable.LEAST_WINDOW_WORDS;

    /** How far past its credit it was when that was last charged to its sender's {@link Overdraft}. */
    private long chargedWords;

    /** The receiver has halted before this position. A replay still gets replies to the requests before it. */
    long unservedFrom = Long.MAX_VALUE;

    long lastKey = Long.MIN_VALUE;
    boolean closed;

    /** The number of the last batch that carried a segment. */
    long lastBatch = -1;

    /** Whether the checkpoint being taken has found a reference that writes here. */
    boolean referenced;

    /** Its position in this incarnation's latest checkpoint, and in its latest committed one, or -1 if it is not there. */
    long checkpointedPosition = -1;

    long committedPosition = -1;

    @Nullable
    Inbox localInbox;

    @Nullable
    Shortcut shortcut;

    private @Nullable Caller caller;
    private @Nullable Protocol protocol;
    private @Nullable Stub stub;
    private String receiverName = "";
    private boolean keyed;
    private long entryKey;
    private int entryStart = NO_ENTRY;

    /** Where the run that may still grow starts, and the method and future of its requests. */
    private int runStart = NO_ENTRY;

    private int runMethod;
    private @Nullable Object runFuture;

    /** The run may grow up to here with nothing else to see to. It is 0 if there is none. */
    private int runLimit;

    /** How many of the words that have not left take no position. */
    private int framing;

    private int expectedWords;

    /** The futures in the words that have not left, with no two neighbours the same. Most often there is only a last. */
    private @Nullable List<Cell> earlierMentioned;

    private @Nullable Cell lastMentioned;
    private @Nullable Runnable waiter;

    /** Up to where its sender's {@link Spool} knows of the words that have not left. It is 0 unless they made it full. */
    private int overrunEnd;

    /** What it held when its new words began to go to that spool, for as long as they do. */
    private @Nullable Undiverted undiverted;

    private record Undiverted(
            int end,
            int framing,
            @Nullable List<Cell> earlierMentioned,
            @Nullable Cell lastMentioned) {}

    Outbox(ChannelTable channelTable, Channel channel, int receiverShard) {
        this.channelTable = channelTable;
        this.channel = channel;
        this.receiverShard = receiverShard;
    }

    /** Returns the reference through which {@code sender} writes here. */
    public Stub reference(Caller sender, Protocol receiverProtocol, String name) {
        if (stub == null) {
            caller = sender;
            protocol = receiverProtocol;
            receiverName = name;
            keyed = receiverProtocol.merged() && channel.sender() != channel.receiver();
            stub = receiverProtocol.newStub(this);
        }
        return stub;
    }

    public Protocol protocol() {
        return requireNonNull(protocol);
    }

    public void markReferenced() {
        referenced = true;
    }

    @Override
    public long receiver() {
        return channel.receiver();
    }

    @Override
    public String receiverName() {
        return receiverName;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Another cell of the same name only costs a new run.
    public int append(int method, int stride, @Nullable Object future, long key) {
        int at = end;
        Caller sender = caller;
        if (method != runMethod
                || future != runFuture
                || stride > runLimit - at
                || key < lastKey
                || sender == null
                || !sender.isRunningHere()) {
            return appendSlowly(method, stride, future, key);
        }
        lastKey = key;
        end = at + stride;
        return at;
    }

    @Override
    public void checkKey(long key) {
        if (entryStart == NO_ENTRY) {
            entryKey = key;
        }
    }

    @Override
    public void begin(int method) {
        requireFreeToSend();
        tellOfOverrun();
        closeRun();
        int at = claim(1);
        words[at] = method;
        entryStart = at;
    }

    @Override
    public void send() {
        admit();
        finish();
    }

    @Override
    public Future<?> call() {
        admit();
        boolean halted = position + entryStart - framing >= unservedFrom;
        Cell future = requireNonNull(caller).newFuture(receiverName, protocol().methodName(words[entryStart]), halted);
        putLong(future.number());
        finish();
        return future;
    }

    @Override
    public void abandon() {
        end = entryStart;
        entryStart = NO_ENTRY;
    }

    @Override
    public void mark(long key) {
        if (keyed) {
            begin(Entry.MARK);
            entryKey = key;
            putLong(key);
            send();
        }
    }

    @Override
    public void close() {
        if (keyed) {
            begin(Entry.CLOSE);
            entryKey = lastKey;
            send();
            closed = true;
        }
    }

    /** Sends the entry that creates the receiver, which is a child. */
    public void spawn(String constructor, WordList argument) {
        begin(Entry.SPAWN);
        putString(protocol().type().getName());
        putString(constructor);
        putString(receiverName);
        put(argument);
        finish();
    }

    public void reply(long number, WordList value) {
        begin(Entry.REPLY);
        putLong(number);
        put(value);
        for (NamedFuture<?> nested : value.futures()) {
            putLong(nested.caller());
            putLong(nested.number());
        }
        putInt(value.futures().size());
        finish();
    }

    /** Says whether the sender is past its credit, and its overdraft. Replies and calls to itself never are. */
    public boolean isFull() {
        return overrunWords() > 0 && spareWords() < 0;
    }

    /** Runs {@code action} when there is more credit, here or in the overdraft. It may run twice. */
    public void whenCredited(Runnable action) {
        waiter = action;
        Overdraft overdraft = channelTable.overdraftOf(channel.sender());
        if (overdraft != null) {
            overdraft.whenRaised(action);
        }
    }

    /** Returns how far past its credit the sender has written. */
    long overrunWords() {
        long words = position + positions() - credit;
        return words <= 0 || channel.replies() || channel.sender() == channel.receiver() ? 0 : words;
    }

    /** Brings the sender's overdraft up to date with this channel, and returns what is left of it. */
    long spareWords() {
        long overrunWords = overrunWords();
        Overdraft overdraft = channelTable.overdraftOf(channel.sender());
        if (overdraft == null) {
            return -overrunWords;
        }
        overdraft.draw(overrunWords - chargedWords);
        chargedWords = overrunWords;
        return overdraft.leftWords();
    }

    void credit(long limit) {
        credit = Math.max(credit, limit);
        if (chargedWords > 0) {
            var _ = spareWords();
        }
        if (waiter != null) {
            waiter.run();
            waiter = null;
        }
    }

    int size() {
        return end;
    }

    /** Counts the positions that the words which have not left take. */
    int positions() {
        return end - framing;
    }

    /** Counts the futures in those words. */
    int mentions() {
        return (earlierMentioned == null ? 0 : earlierMentioned.size()) + (lastMentioned == null ? 0 : 1);
    }

    Cell mentioned(int index) {
        return earlierMentioned != null && index < earlierMentioned.size()
                ? earlierMentioned.get(index)
                : requireNonNull(lastMentioned);
    }

    /** Gives the last run its length, after which {@link #array} holds whole entries. */
    void closeRun() {
        if (runStart != NO_ENTRY) {
            words[runStart + 1] = end - runStart - 2;
            runStart = NO_ENTRY;
            runLimit = 0;
            runFuture = null;
        }
    }

    /** Adds to the hash the words that are about to leave the shard, which must be whole entries. */
    void hashLeaving() {
        hash += StreamHash.of(words, positions(), position);
    }

    /** Gives up the array, whose words have now left. */
    int[] detach() {
        if (undiverted != null) {
            throw new IllegalStateException("requests would overtake those that were spooled");
        }
        closeRun();
        overrunEnd = 0;
        int[] array = words;
        position += positions();
        framing = 0;
        expectedWords = Math.min(end, ChannelTable.LEAST_WINDOW_WORDS);
        words = Buffers.NONE;
        end = 0;
        earlierMentioned = null;
        lastMentioned = null;
        return array;
    }

    /** Goes back to an earlier position and hash, and puts the entries that have left since before those that have not. */
    void rewind(long start, long startHash, WordBuffer entries) {
        closeRun();
        int[] array = channelTable.buffers().take(entries.size() + end);
        System.arraycopy(entries.array(), 0, array, 0, entries.size());
        System.arraycopy(words, 0, array, entries.size(), end);
        channelTable.buffers().give(words);
        words = array;
        end += entries.size();
        framing += entries.size() - (int) (position - start);
        position = start;
        hash = startHash;
    }

    /** Keeps the words that are written from now on apart from those before, for {@link #spool}. Says whether that is new. */
    boolean divert() {
        if (undiverted != null) {
            return false;
        }
        closeRun();
        undiverted = new Undiverted(end, framing, earlierMentioned, lastMentioned);
        earlierMentioned = null;
        lastMentioned = null;
        return true;
    }

    /** An entry is open only if one of its arguments is sending elsewhere while it is being encoded. */
    boolean hasWordsToSpool() {
        return end > requireNonNull(undiverted).end && entryStart == NO_ENTRY;
    }

    /** Moves the diverted words to a page, and the futures in them to its list. */
    void spool(ByteWriter page, List<Cell> futures) {
        Undiverted kept = requireNonNull(undiverted);
        closeRun();
        page.putUnsigned(end - kept.end);
        page.putUnsigned(framing - kept.framing);
        page.putUnsigned(mentions());
        EntryCodec.pack(Arrays.copyOfRange(words, kept.end, end), end - kept.end, page);
        for (int i = 0; i < mentions(); i++) {
            futures.add(mentioned(i));
        }
        end = kept.end;
        overrunEnd = end;
        framing = kept.framing;
        earlierMentioned = null;
        lastMentioned = null;
    }

    /** Call once all the diverted words have been spooled. */
    void endDiversion() {
        Undiverted kept = requireNonNull(undiverted);
        earlierMentioned = kept.earlierMentioned;
        lastMentioned = kept.lastMentioned;
        undiverted = null;
    }

    /** Appends what {@link #spool} took. */
    void unspool(ByteSource page, Iterator<Cell> futures) {
        closeRun();
        int count = Math.toIntExact(page.unsigned());
        int at = claim(count);
        framing += Math.toIntExact(page.unsigned());
        for (long left = page.unsigned(); left > 0; left--) {
            attach(futures.next());
        }
        EntryCodec.unpack(page, words, at, at + count);
    }

    @Override
    protected void makeRoom(int more) {
        if (words.length == 0) {
            words = channelTable.buffers().take(Math.max(more, expectedWords));
            channelTable.written(this);
            if (caller != null && channel.sender() == channel.receiver()) {
                caller.calledItself();
            }
        } else {
            words = channelTable.buffers().exchange(words, 0, end, endAfter(more));
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // This only skips work, and must cost next to nothing.
    protected void attach(NamedFuture<?> future) {
        if (future == lastMentioned) {
            return;
        }
        if (lastMentioned != null) {
            earlierMentioned = earlierMentioned == null ? new ArrayList<>() : earlierMentioned;
            earlierMentioned.add(lastMentioned);
        }
        lastMentioned = Cell.of(future);
        channelTable.futures().escape(lastMentioned);
    }

    @SuppressWarnings("ReferenceEquality") // As in append.
    private int appendSlowly(int method, int stride, @Nullable Object future, long key) {
        if (future != this && !(future instanceof NamedFuture<?> named && Words.isBrief(named))) {
            return -1;
        }
        requireFreeToSend();
        tellOfOverrun();
        if (keyed && (key < lastKey || closed)) {
            throw refusal(key);
        }
        lastKey = key;
        if (method != runMethod || future != runFuture) {
            openRun(method, stride, future);
        }
        int at = claim(stride);
        long creditWords = Math.max(0, credit - position - positions());
        runLimit = (int) Math.min(words.length, end + creditWords + Math.max(0, spareWords()));
        checkCredit();
        return at;
    }

    private void openRun(int method, int stride, Object future) {
        closeRun();
        int header = Entry.runHeader(method, stride, future instanceof NamedFuture<?>);
        int start = claim(2);
        words[start] = header;
        if (future instanceof NamedFuture<?> named) {
            putFuture(named);
        }
        framing += end - start;
        runStart = start;
        runMethod = method;
        runFuture = future;
    }

    private void requireFreeToSend() {
        if (caller != null && !caller.isRunningHere()) {
            throw Misuse.foreignReference(receiverName);
        }
        if (entryStart != NO_ENTRY) {
            // Only a collection that is the program's own code can send while it is being encoded.
            throw Misuse.notAValue();
        }
    }

    private void tellOfOverrun() {
        if (overrunEnd > 0) {
            int newWords = end - overrunEnd;
            overrunEnd = end;
            requireNonNull(caller).spool().overrun(this, newWords);
        }
    }

    private void put(WordList values) {
        int at = claim(values.size());
        System.arraycopy(values.array(), 0, words, at, values.size());
        values.futures().forEach(this::attach);
    }

    private void admit() {
        if (keyed) {
            if (entryKey < lastKey || closed) {
                abandon();
                throw refusal(entryKey);
            }
            lastKey = entryKey;
        }
    }

    private RuntimeException refusal(long key) {
        return closed ? Misuse.alreadyClosed(receiverName) : Misuse.keyDecreased(receiverName, lastKey, key);
    }

    private void finish() {
        int start = entryStart;
        int length = end - start - 1;
        entryStart = NO_ENTRY;
        if (length >= Entry.LONG) {
            insertLength(start, length);
            length = Entry.LONG;
        }
        words[start] |= length << 16;
        checkCredit();
    }

    private void insertLength(int start, int length) {
        var _ = claim(1);
        System.arraycopy(words, start + 1, words, start + 2, length);
        words[start + 1] = length;
    }

    private void checkCredit() {
        if (isFull()) {
            overrunEnd = overrunEnd == 0 ? end : overrunEnd;
            requireNonNull(caller).holdBack(this);
        }
    }
}
