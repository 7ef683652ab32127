package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.blocks.Blocks;
import idem.engine.calls.Protocol;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.ByteSource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel, and the queue of what has come and has not been served. Words come and go without a
 * reference being stored in it.
 */
public final class Inbox extends BlockQueue {
    /** This many requests in a row that carry one future are taken for a phase of the program. */
    private static final int LEAST_PHASE_MENTIONS = 8;

    /** A shorter block is copied when it has to queue, since its header would take much of its memory. */
    private static final int LEAST_LINKED_POSITIONS = 32;

    /** Keeping a shorter segment packed would cost more than unpacking it does. */
    private static final int LEAST_PACKED_WORDS = 64;

    /** Credit may be given so many words before it is due. */
    private static final int EARLY_CREDIT_WORDS = ChannelTable.LEAST_WINDOW_WORDS / 4;

    private static final int NOBODY = -1;

    private final ChannelTable table;
    final long sender;
    final long receiver;
    final boolean replies;

    final InboxGroup group;
    int placeInGroup;

    /** The position up to which words have come, and, if from another shard, their hash. */
    long received;

    long hash;

    /** An {@linkplain Caller#age age} by which its sender had sent all of those, if one is known. */
    long age;

    /** Whether its sender has yet to {@link CatchUp}. */
    boolean doubted;

    /** The position of the first word that is still queued. */
    long consumed;

    /** The sender gets more credit once words have been consumed up to here. */
    long creditAt = ChannelTable.LEAST_WINDOW_WORDS / 2;

    /** Whether that is so near that the credit should go with any other for the sender's shard. */
    boolean awaitsCompany;

    /** The limit of the last credit that this incarnation sent to another shard, if any, and when it did. */
    long invited;

    long invitedNs;

    /** For a merged receiver: the last key that it has seen from this sender, and whether that has closed. */
    long lastKey = Long.MIN_VALUE;

    boolean closed;

    /** Null unless its sender is quiet. */
    @Nullable
    QuietSenders quietAmong;

    /** The low half of the number of the future that was read last, and how often in a row it has been, up to a phase's worth. */
    private int phaseNumber;

    private int phaseMentions;

    /** Only in a merge's sorted inbox, whose run is an index: the requests that it points to. */
    private int[] rows = BlockPool.NONE;

    private int rowWords;
    private boolean discarding;

    /** The slot of the object to wake when more comes. */
    private int waiter = NOBODY;

    /** It is made when words first have to queue, and is kept. It holds only while they go on having to. */
    private @Nullable QueueDelay delay;

    private boolean delayHolds;

    Inbox(ChannelTable table, InboxGroup group, Channel channel) {
        super(table.blocks, table.packedBlocks);
        this.table = table;
        this.group = group;
        sender = channel.sender();
        receiver = channel.receiver();
        replies = channel.replies();
        discarding = table.isSkipped.test(receiver);
    }

    public long sender() {
        return sender;
    }

    /** Says whether this is where a {@link Merge} puts what it has sorted. */
    public boolean isSorted() {
        return sender == Channel.SORTED;
    }

    /** Says whether its sender has closed, as far as {@link Merge#nextKeyOf} has seen. */
    public boolean isClosed() {
        return closed;
    }

    /** Has the object in {@code slot} woken once, when more comes. */
    public void whenWritten(int slot) {
        waiter = slot;
    }

    /** Says whether there is a first entry, and it is a run. If so, it is read by {@link OpenRun}. */
    public boolean startsWithRun() {
        return load() && Entry.isRun(array()[at]);
    }

    /** Starts reading the first entry, which must exist and not be a run. */
    public EntryReader open() {
        var _ = load();
        table.entryReader.open(this);
        return table.entryReader;
    }

    /** Names the future that was read last, or else one of the next that are queued, if there is one. */
    public @Nullable FutureName phase() {
        long block = head != tail && blocks.mentionCount(head) == 0 ? blocks.next(head) : head;
        return block == 0 || blocks.mentionCount(block) == 0
                ? null
                : blocks.mentioned(block, 0).name();
    }

    /** Judges a request's words. */
    public interface Expectation {
        boolean isMetBy(int[] words, int from, int to);
    }

    /** Removes the first request if it has this method and such words, and says whether it did. No mark may be before it. */
    public boolean takeIf(int method, Expectation expected) {
        boolean isRun = startsWithRun();
        int[] words = array();
        int start = isRun ? Entry.payload(words, at) : Entry.start(words, at);
        int stop = isRun ? start + Entry.stride(words[at]) : Entry.end(words, at);
        if (Entry.code(words[at]) != method
                || (isRun && Entry.carriesFuture(words[at]))
                || !expected.isMetBy(words, start, stop)) {
            return false;
        }
        if (isRun) {
            removeFromRun(1);
        } else {
            removeEntry(stop);
        }
        return true;
    }

    /** Says whether a request is queued, and not only marks. */
    public boolean hasRequest() {
        return countRequests() > 0;
    }

    /** Drops all that is queued or ever comes, because the receiver has halted. Its senders must not be held up. */
    public void discard() {
        discarding = true;
        clear();
        consume(received - consumed);
    }

    /** Queues a request of the wiring's. */
    public void preload(int method, int[] arguments, long future, List<Cell> mentioned) {
        int length = arguments.length + (future < 0 ? 0 : 2);
        int first = extend(2 + length);
        int[] words = blocks.array(tail);
        words[first] = Entry.header(method, Entry.LONG);
        words[first + 1] = length;
        System.arraycopy(arguments, 0, words, first + 2, arguments.length);
        if (future >= 0) {
            Words.setLong(words, first + length, future);
        }
        mention(mentioned);
        // The wiring has no outbox, so these lie before the stream's start, and earn no credit.
        consume(-(2 + length));
    }

    /** Notes that a request which carries this future is about to be served, and says whether that ends a phase. */
    public boolean enterPhase(long number) {
        if ((int) number == phaseNumber) {
            return false;
        }
        boolean ended = phaseMentions == LEAST_PHASE_MENTIONS;
        table.phaseEnded |= ended;
        phaseNumber = (int) number;
        phaseMentions = 0;
        return ended;
    }

    /** Returns the future that the first entry, which is a run, carries. */
    public @Nullable Cell futureOfRun() {
        int[] words = array();
        return Entry.carriesFuture(words[at]) ? blocks.find(head, ~words[at + 2], words[at + 3]) : null;
    }

    /** Removes some requests from the first entry, which is a run. */
    public void removeFromRun(int requests) {
        int[] words = array();
        int positions = requests * Entry.stride(words[at]);
        countMentions(Entry.carriesFuture(words[at]) ? requests : 0);
        removeUpTo(Entry.skip(words, at, positions));
        consume(positions);
    }

    /** Returns the requests that a sorted inbox's index points to. */
    public int[] rows() {
        return rows;
    }

    /** Reads a field from each of its cache lines. */
    long touch() {
        return head + receiver + lastKey + (delay == null ? 0 : 1);
    }

    long digest() {
        return Channel.digest(sender, receiver, replies, received, hash);
    }

    Channel channel() {
        return new Channel(sender, receiver, replies);
    }

    /** Removes the first entry, which is not a run, and ends at that index. */
    void removeEntry(int entryEnd) {
        int positions = entryEnd - at;
        removeUpTo(entryEnd);
        consume(positions);
    }

    /** Returns a future that the first entry names. */
    Cell readFuture(long caller, long number) {
        var _ = enterPhase(number);
        countMentions(1);
        return blocks.find(head, caller, number);
    }

    /** Takes any marks and close from the front, and returns the lowest key that the sender can still be served at. */
    long nextKey(Protocol protocol) {
        while (load()) {
            int[] words = array();
            int code = Entry.code(words[at]);
            if (code != Entry.CLOSE) {
                lastKey = Entry.firstKey(words, at, protocol);
            }
            if (code < Entry.REPLY) {
                break;
            }
            closed = code == Entry.CLOSE;
            removeEntry(Entry.end(words, at));
        }
        return lastKey;
    }

    /** Estimates how long words that arrive now will wait before they are served. Ask before they are added. */
    long slackNs(long nowNs) {
        if (isEmpty()) {
            delayHolds = false;
            return 0;
        }
        if (delay == null) {
            delay = new QueueDelay(consumed, nowNs);
        } else if (!delayHolds) {
            delay.restart(consumed, nowNs);
        }
        delayHolds = true;
        return delay.onArrival(consumed, received, nowNs);
    }

    /** Takes over a chain of blocks from a sender in the same shard. */
    void takeBlocks(long first, long last, long positions) {
        if (positions < LEAST_LINKED_POSITIONS && first == last && !isEmpty()) {
            copyIn(blocks.array(first), Blocks.first(first), endOf(first));
            for (int i = 0; i < blocks.mentionCount(first); i++) {
                blocks.mention(tail, blocks.mentioned(first, i));
            }
            blocks.free(first);
        } else {
            link(first, last);
        }
        arrived(positions);
    }

    /** Queues a copy of the whole entries between two indexes. They must mention no future. */
    void takeCopy(int[] entries, int from, int to, int positions) {
        copyIn(entries, from, to);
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
        long overlap = overlapWith(start, positions);
        if (overlap > positions) {
            in.seek(in.position() + packedBytes);
            return false;
        }
        if (overlap > 0) {
            takeAfterRepeats(start, startHash, length, in);
        } else {
            requireHash(startHash);
            takeWhole(length, packedBytes, in, batch);
        }
        hash = endHash;
        if (overlap < positions) {
            mention(mentioned);
        }
        arrived(positions - overlap);
        if (consumed == start + overlap) {
            takeLeadingMarks();
        }
        return overlap < positions;
    }

    /** As {@link #take}, for a mark that has come alone. */
    boolean takeMark(long start, long startHash, long key) {
        long overlap = overlapWith(start, Entry.MARK_WORDS);
        long endHash = startHash + StreamHash.ofMark(key, start);
        if (overlap == 0) {
            requireHash(startHash);
            hash = endHash;
            takeMark(key);
        } else if (overlap <= Entry.MARK_WORDS) {
            requireHash(endHash);
            arrived(0);
        }
        return overlap == 0;
    }

    /** Takes a new mark, which needs to queue only behind other entries. */
    void takeMark(long key) {
        if (isEmpty() && !discarding) {
            lastKey = key;
            arrived(Entry.MARK_WORDS);
            consume(Entry.MARK_WORDS);
        } else {
            int first = extend(Entry.MARK_WORDS);
            Entry.setMark(blocks.array(tail), first, key);
            arrived(Entry.MARK_WORDS);
        }
    }

    void wakeWaiter() {
        if (waiter != NOBODY) {
            table.wake(waiter);
            waiter = NOBODY;
        }
    }

    void giveCredit() {
        group.changed = true;
        awaitsCompany = false;
        creditAt = consumed + table.credit(this, consumed);
        if (discarding) {
            table.tellOfHalt(this);
        }
    }

    /** Compares what the sender has sent, up to the end of what has come. */
    void requireHash(long sendersHash) {
        if (sendersHash != hash) {
            throw new DivergenceException(channel(), "a replay sent other messages than were sent before");
        }
    }

    /** Takes the index of a round, and the first so many words of its rows, in an array that nobody else holds. */
    void takeSorted(long index, int positions, int[] requests, int requestWords) {
        link(index, index);
        rows = requests;
        rowWords = requestWords;
        receive(positions);
    }

    void writeRows(ImageWriter out) {
        out.writeInts(rows, 0, rowWords);
    }

    void readRows(ImageReader in) {
        rows = in.readInts();
        rowWords = rows.length;
    }

    boolean isOf(long otherSender, long otherReceiver, boolean ofReplies) {
        return sender == otherSender && receiver == otherReceiver && replies == ofReplies;
    }

    /** The audit of each pair's hashes covers only what has come, so this one covers the way from there to being served. */
    void requireNoneLost() {
        if (isEmpty() && consumed != received) {
            throw new InternalError((received - consumed) + " words of " + channel() + " came, and were never served");
        }
    }

    /** Returns how far past the start of so many positions the words that have come already reach, and sees to a replay's credit. */
    private long overlapWith(long start, int positions) {
        long overlap = received - start;
        if (overlap < 0) {
            throw new DivergenceException(channel(), "some of its messages are missing");
        }
        if (overlap > 0 && mayLackCredit(start, overlap > positions)) {
            table.creditReplay(this);
        }
        return overlap;
    }

    /** A merge may not look at this sender for long, and its marks would meanwhile be in every checkpoint. */
    private void takeLeadingMarks() {
        while (at < end && array()[at] == Entry.MARK_HEADER) {
            lastKey = Words.getLong(array(), at + 1);
            removeEntry(at + Entry.MARK_WORDS);
        }
    }

    /** A deep queue keeps a segment as it came, if that saves memory. Any other is unpacked while it is in the cache. */
    private void takeWhole(int length, int packedBytes, ByteSource in, SharedBytes batch) {
        boolean waitsLong = received - consumed >= ChannelTable.LEAST_WINDOW_WORDS && length >= LEAST_PACKED_WORDS;
        if (waitsLong && (batch.hasOwner() || packedBytes / Integer.BYTES < length / 2)) {
            long block = packed.add(new PackedBlocks.Segment(length, batch.part(in.position(), packedBytes)));
            link(block, block);
            in.seek(in.position() + packedBytes);
        } else {
            int first = extend(length);
            EntryCodec.unpack(in, blocks.array(tail), first, first + length);
        }
    }

    private void takeAfterRepeats(long start, long startHash, int length, ByteSource in) {
        int overlap = (int) (received - start);
        int[] words = BlockPool.ofThisThread().take(length);
        EntryCodec.unpack(in, words, 0, length);
        requireHash(startHash + StreamHash.of(words, 0, overlap, start));
        int rest = Entry.skip(words, 0, overlap);
        if (rest < length) {
            copyIn(words, rest, length);
        }
        BlockPool.ofThisThread().give(words);
    }

    private void copyIn(int[] entries, int from, int to) {
        int first = extend(to - from);
        System.arraycopy(entries, from, blocks.array(tail), first, to - from);
    }

    private void mention(List<Cell> futures) {
        for (int i = 0; i < futures.size(); i++) {
            blocks.mention(tail, futures.get(i));
        }
    }

    private void countMentions(int mentions) {
        phaseMentions = Math.min(phaseMentions + mentions, LEAST_PHASE_MENTIONS);
    }

    /**
     * Says whether a sender that repeats itself from {@code start} could be held back with nothing to prompt more credit. One
     * that begins again may have had no outbox when its credit came, and one that is {@code behind} may once have overrun it.
     */
    private boolean mayLackCredit(long start, boolean behind) {
        return (start == 0 && creditAt > ChannelTable.LEAST_WINDOW_WORDS / 2)
                || (behind && received > Math.max(invited, ChannelTable.LEAST_WINDOW_WORDS));
    }

    /** Sees to what follows when so many positions have come from the sender, and have been queued. */
    private void arrived(long positions) {
        table.catchUp().trust(this);
        table.receivedWords += positions;
        receive(positions);
        if (discarding) {
            discard();
        } else if (Channel.isOfMarks(receiver)) {
            table.markChannels.take(this);
        } else if (replies) {
            fillFutures();
        } else if (positions > 0) {
            if (quietAmong != null) {
                quietAmong.hear(this);
            }
            wakeWaiter();
        }
    }

    private void fillFutures() {
        while (!isEmpty()) {
            int[] words = array();
            int start = Entry.start(words, at);
            int entryEnd = Entry.end(words, at);
            Cell[] nested = new Cell[words[entryEnd - 1]];
            int valueEnd = entryEnd - 1 - nested.length * Entry.NAME_WORDS;
            for (int i = 0, name = valueEnd; i < nested.length; i++, name += Entry.NAME_WORDS) {
                nested[i] = blocks.find(head, Words.getLong(words, name), Words.getLong(words, name + 2));
            }
            int[] value = Arrays.copyOfRange(words, start + 2, valueEnd);
            table.futures().reply(new FutureName(receiver, Words.getLong(words, start)), value, nested);
            removeEntry(entryEnd);
        }
    }

    private void receive(long positions) {
        received += positions;
        table.queuedWords += positions;
        group.changed = true;
    }

    /** Counts positions that have been removed from the queue, and gives any credit that is due. */
    private void consume(long positions) {
        consumed += positions;
        table.queuedWords -= positions;
        group.changed = true;
        requireNoneLost();
        if (rowWords > 0 && isEmpty()) {
            BlockPool.ofThisThread().give(rows);
            rows = BlockPool.NONE;
            rowWords = 0;
        }
        if (consumed >= creditAt - (awaitsCompany ? 0 : EARLY_CREDIT_WORDS)) {
            table.reviewCredit(this);
        }
    }
}
