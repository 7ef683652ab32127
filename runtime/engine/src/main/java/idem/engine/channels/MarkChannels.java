package idem.engine.channels;

import static java.util.stream.Collectors.groupingBy;

import idem.engine.calls.Words;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries the marks of a sender that has many merges in one shard, and little to say to most of them. Those marks share one
 * <em>mark channel</em> to that shard, where they take a word each and reach no inbox. It is a stream like any other, so it is hashed,
 * logged and replayed. Like replies, it needs no credit and is read as it comes.
 *
 * <pre>
 * MARK            the key of the receivers that follow
 * run of RECEIVER the id of a merge that is marked with that key
 * run of AFTER    the id of a merge, and the position in its own channel from which its later marks hold
 * </pre>
 *
 * The first mark after a request stays in the request's channel. The next one may overtake both, so it comes after an AFTER.
 *
 * <p>An instance reads all the mark channels that come to one shard.
 */
final class MarkChannels {
    private static final int RECEIVER = Entry.runHeader(0, 1, false);
    private static final int AFTER = Entry.runHeader(1, 3, false);

    /** With fewer merges in a shard, one more channel to it would cost more than it saves. */
    private static final int LEAST_MERGES = 4;

    private final LongFunction<Merge> merges;
    private final Map<Long, QuietSenders> byReceiver = new LinkedHashMap<>();
    private @Nullable QuietSenders latest;

    /** How a channel's next mark travels. It follows from the sender's calls alone, so a replay writes the same streams. */
    enum Route {
        OWN_CHANNEL,
        AFTER_POSITION,
        MARK_CHANNEL
    }

    MarkChannels(LongFunction<Merge> merges) {
        this.merges = merges;
    }

    /** Gives mark channels to those of a new shard's outboxes that should have one. Each sender's must be listed together. */
    static void assign(Collection<Outbox> outboxes) {
        List<Outbox> ofOneSender = new ArrayList<>();
        for (Outbox outbox : outboxes.stream().filter(Outbox::isKeyed).toList()) {
            if (!ofOneSender.isEmpty() && ofOneSender.getLast().sender != outbox.sender) {
                assignByShard(ofOneSender);
                ofOneSender.clear();
            }
            ofOneSender.add(outbox);
        }
        assignByShard(ofOneSender);
    }

    static void putMark(Outbox marks, long receiver, long key) {
        marks.putKey(key);
        int at = marks.putRow(RECEIVER);
        marks.blocks.array(marks.tail)[at] = (int) receiver;
    }

    static void putPosition(Outbox marks, long receiver, long position) {
        int at = marks.putRow(AFTER);
        int[] words = marks.blocks.array(marks.tail);
        words[at] = (int) receiver;
        Words.setLong(words, at + 1, position);
    }

    /** Empties the inbox of a mark channel. */
    void take(Inbox marks) {
        while (marks.load()) {
            int[] words = marks.array();
            int from = Entry.payload(words, marks.at);
            int to = Entry.end(words, marks.at);
            if (words[marks.at] == Entry.MARK_HEADER) {
                marks.lastKey = Words.getLong(words, from);
                marks.removeEntry(to);
                continue;
            }
            if (words[marks.at] == RECEIVER) {
                takeMarks((int) marks.sender, marks.lastKey, words, from, to);
            } else {
                takePositions((int) marks.sender, words, from, to);
            }
            marks.removeFromRun(Entry.requests(words, marks.at));
        }
    }

    /** Returns what a checkpoint has brought for a merge, if anything. */
    @Nullable
    QuietSenders restoredFor(long receiver) {
        return byReceiver.isEmpty() ? null : byReceiver.get(receiver);
    }

    void write(ImageWriter out) {
        out.writeInt(byReceiver.size());
        byReceiver.values().forEach(quiet -> quiet.write(out));
    }

    void read(ImageReader in) {
        for (int left = in.readInt(); left > 0; left--) {
            QuietSenders quiet = QuietSenders.read(in);
            byReceiver.put((long) quiet.receiver, quiet);
        }
    }

    private static void assignByShard(List<Outbox> ofOneSender) {
        if (ofOneSender.size() >= LEAST_MERGES) {
            ofOneSender.stream().collect(groupingBy(outbox -> outbox.receiverShard)).values().stream()
                    .filter(toOneShard -> toOneShard.size() >= LEAST_MERGES)
                    .forEach(toOneShard -> toOneShard.forEach(Outbox::shareMarks));
        }
    }

    private void takeMarks(int sender, long key, int[] receivers, int from, int to) {
        // A sender mostly has the same rank in all its merges.
        int rank = 0;
        for (int at = from; at < to; at++) {
            QuietSenders quiet = find(receivers[at]);
            rank = quiet.rankOf(sender, rank);
            quiet.mark(rank, key);
        }
    }

    private void takePositions(int sender, int[] words, int from, int to) {
        for (int at = from; at < to; at += Entry.stride(AFTER)) {
            QuietSenders quiet = find(words[at]);
            quiet.holdFrom(quiet.rankOf(sender, 0), Words.getLong(words, at + 1));
        }
    }

    /** Senders mostly mark their merges in one order, so it first tries the merge that came next the last time. */
    private QuietSenders find(int receiver) {
        QuietSenders found = latest == null ? null : latest.successor;
        if (found == null || found.receiver != receiver) {
            found = byReceiver.computeIfAbsent(
                    (long) receiver, id -> merges.apply(id).newQuietSenders(receiver));
            if (latest != null) {
                latest.successor = found;
            }
        }
        latest = found;
        return found;
    }
}
