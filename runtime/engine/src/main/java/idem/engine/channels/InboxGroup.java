package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inboxes that were made at about the same time, and that checkpoints write together. While no words come to them or are
 * served, a checkpoint names the bytes that it made of them before, and visits only those that have a queue.
 *
 * <pre>
 * count | sealed bytes: count x inbox | the queue of each that has one, as QueueImage writes it, with its rows if it is sorted
 *
 * inbox = sender, receiver, age and flags, received, queued positions, hash:8, positions until credit is due, last key
 * </pre>
 *
 * An age is given as its difference from the one before, which mostly fits in the byte of the flags.
 */
final class InboxGroup {
    private static final int MOST_MEMBERS = 256;
    private static final int HEAP_BYTES_PER_INBOX = 192;
    private static final int REPLIES = 1;
    private static final int CLOSED = 2;
    private static final int FLAG_BITS = 2;

    private final List<Inbox> members = new ArrayList<>();

    /** Whether any member has changed since the fields below were worked out. */
    boolean changed;

    private final List<Inbox> withQueues = new ArrayList<>();
    private @Nullable Sealed counters;
    private long digest;

    boolean isEmpty() {
        return members.isEmpty();
    }

    boolean isFull() {
        return members.size() == MOST_MEMBERS;
    }

    void add(Inbox inbox) {
        inbox.placeInGroup = members.size();
        members.add(inbox);
        changed = true;
    }

    void remove(Inbox inbox) {
        Inbox last = members.getLast();
        last.placeInGroup = inbox.placeInGroup;
        members.set(inbox.placeInGroup, last);
        members.removeLast();
        changed = true;
    }

    /** Returns the sum of its members' {@link Channel#digest}s. */
    long digest() {
        refresh();
        return digest;
    }

    void write(QueueImage queues, ImageWriter out) {
        refresh();
        out.writeInt(members.size());
        out.writeLasting(requireNonNull(counters));
        out.expectHeap((long) HEAP_BYTES_PER_INBOX * members.size());
        for (Inbox inbox : withQueues) {
            queues.write(inbox);
            if (inbox.isSorted()) {
                inbox.writeRows(out);
            }
        }
    }

    /** Adds the inboxes that one group wrote to a table. */
    static void read(ChannelTable table, ImageReader in) {
        int count = in.readInt();
        var counters = new ByteSource(in.readSealed().bytes());
        long age = 0;
        for (int i = 0; i < count; i++) {
            Inbox inbox = readCounters(table, age, counters);
            age = inbox.age;
            table.receivedWords += inbox.isSorted() ? 0 : inbox.received;
            table.queuedWords += inbox.received - inbox.consumed;
            if (inbox.consumed < inbox.received) {
                QueueImage.read(inbox, table.futures()::named, in);
                if (inbox.isSorted()) {
                    inbox.readRows(in);
                }
            }
        }
    }

    private void refresh() {
        if (!changed) {
            return;
        }
        var out = new ByteSink();
        withQueues.clear();
        digest = 0;
        long age = 0;
        for (Inbox inbox : members) {
            inbox.requireNoneLost();
            writeCounters(inbox, age, out);
            age = inbox.age;
            digest += inbox.digest();
            if (!inbox.isEmpty()) {
                withQueues.add(inbox);
            }
        }
        counters = new Sealed(out.toArray());
        changed = false;
    }

    private static void writeCounters(Inbox inbox, long ageBefore, ByteSink out) {
        out.putSigned(inbox.sender);
        out.putSigned(inbox.receiver);
        out.putSigned(
                ((inbox.age - ageBefore) << FLAG_BITS) | (inbox.replies ? REPLIES : 0) | (inbox.closed ? CLOSED : 0));
        out.putUnsigned(inbox.received);
        out.putUnsigned(inbox.received - inbox.consumed);
        out.putLong(inbox.hash);
        out.putSigned(inbox.creditAt - inbox.consumed);
        out.putSigned(inbox.lastKey);
    }

    private static Inbox readCounters(ChannelTable table, long ageBefore, ByteSource in) {
        long sender = in.signed();
        long receiver = in.signed();
        long flags = in.signed();
        Inbox inbox = table.inbox(new Channel(sender, receiver, (flags & REPLIES) != 0));
        inbox.closed = (flags & CLOSED) != 0;
        inbox.received = in.unsigned();
        inbox.consumed = inbox.received - in.unsigned();
        inbox.hash = in.getLong();
        inbox.creditAt = inbox.consumed + in.signed();
        inbox.lastKey = in.signed();
        inbox.age = ageBefore + (flags >> FLAG_BITS);
        return inbox;
    }
}
