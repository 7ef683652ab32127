package idem.cluster.logs;

import idem.cluster.logs.LogPage.Dated;
import idem.verifier.logs.LogMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One node's messages of one run, each once. When it is full, whichever object has most loses its oldest. So a chatty object
 * pushes out no quiet one, and the lines just before a failure stay. An object's tasks together count as one more object.
 */
final class LogBook {
    /** What a message takes in these tables, beside its strings. */
    private static final int OVERHEAD_BYTES = 256;

    private static final Comparator<LogMessage> AS_WRITTEN = Comparator.comparingLong(
                    (LogMessage message) -> message.author().task())
            .thenComparingLong(LogMessage::number);

    private record Entry(long serial, Dated dated, boolean isOwn) {}

    private record Owner(long id, boolean isTasks) {}

    private static final class Share {
        final TreeMap<LogMessage, Entry> entries = new TreeMap<>(AS_WRITTEN);
        long bytes;

        long firstSerial() {
            return entries.firstEntry().getValue().serial();
        }
    }

    private final Map<Owner, Share> shares = new HashMap<>();
    private final TreeMap<Long, Entry> bySerial = new TreeMap<>();
    private long limitBytes;
    private long bytes;
    private long serial;
    private long dropped;

    /** Takes a first serial number that is above those of this run's earlier books here, so that a reader's cursor misses nothing. */
    LogBook(long limitBytes, long serial) {
        this.limitBytes = limitBytes;
        this.serial = serial;
    }

    static long bytesOf(LogMessage message) {
        return OVERHEAD_BYTES
                + 2L
                        * (message.text().length()
                                + message.label().length()
                                + message.author().object().length());
    }

    /** Takes whether the message was written on this node. */
    synchronized void add(Dated dated, boolean isOwn) {
        LogMessage message = dated.message();
        Share share = shares.computeIfAbsent(
                new Owner(message.author().id(), message.author().isTask()), _ -> new Share());
        var entry = new Entry(serial + 1, dated, isOwn);
        if (share.entries.putIfAbsent(message, entry) == null) {
            bySerial.put(++serial, entry);
            share.bytes += bytesOf(message);
            bytes += bytesOf(message);
            trim();
        }
    }

    /** Adds what an earlier book of this node's had. */
    synchronized void addEarlier(LogPage page) {
        page.messages().forEach(dated -> add(dated, false));
        dropped += page.dropped();
    }

    /**
     * Adds another node's messages, and takes over its count of dropped ones if that is higher.
     *
     * @return whether there is news to pass on. A log that has overflowed has none, or its keepers would for ever send each other what they had dropped.
     */
    synchronized boolean merge(LogPage page) {
        long before = serial;
        long keptOrDropped = bySerial.size() + dropped;
        page.messages().forEach(dated -> add(dated, false));
        dropped = Math.max(keptOrDropped + (serial - before) - bySerial.size(), page.dropped());
        return serial > before && dropped == 0;
    }

    synchronized void limit(long mostBytes) {
        limitBytes = mostBytes;
        trim();
    }

    /** Returns a number that grows whenever the book changes. */
    synchronized long changes() {
        return serial + dropped;
    }

    synchronized long bytes() {
        return bytes;
    }

    LogPage since(long cursor, Predicate<LogMessage> wanted) {
        return select(cursor, entry -> wanted.test(entry.dated().message()));
    }

    LogPage ownSince(long cursor) {
        return select(cursor, Entry::isOwn);
    }

    private synchronized LogPage select(long cursor, Predicate<Entry> wanted) {
        List<Dated> messages = bySerial.tailMap(cursor, false).values().stream()
                .filter(wanted)
                .map(Entry::dated)
                .toList();
        return new LogPage(messages, dropped, serial);
    }

    /** It frees a quarter at once, so that ranking the objects costs little for each message. */
    private void trim() {
        if (bytes <= limitBytes) {
            return;
        }
        var largestFirst = new PriorityQueue<Share>(
                Comparator.comparingLong((Share share) -> -share.bytes).thenComparingLong(Share::firstSerial));
        largestFirst.addAll(shares.values());
        while (bytes > limitBytes - limitBytes / 4) {
            Share share = largestFirst.remove();
            Entry oldest = share.entries.pollFirstEntry().getValue();
            bySerial.remove(oldest.serial());
            share.bytes -= bytesOf(oldest.dated().message());
            bytes -= bytesOf(oldest.dated().message());
            dropped += oldest.isOwn() ? 1 : 0;
            if (!share.entries.isEmpty()) {
                largestFirst.add(share);
            }
        }
        shares.values().removeIf(share -> share.entries.isEmpty());
    }
}
