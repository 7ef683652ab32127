package idem.cluster.logs;

import idem.cluster.logs.LogPage.Dated;
import idem.cluster.logs.LogPage.Loss;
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
 * The limit applies to the node's own messages and to its copies of others' apart, so neither kind pushes out the other.
 */
final class LogBook {
    /** What a message takes in these tables, beside its strings. */
    private static final int OVERHEAD_BYTES = 256;

    private static final Comparator<LogMessage> AS_WRITTEN = Comparator.comparingLong(
                    (LogMessage message) -> message.author().task())
            .thenComparingLong(LogMessage::number);

    private record Entry(long serial, Dated dated, boolean isOwn) {}

    private record Owner(long id, boolean isTasks) {
        static Owner of(LogMessage message) {
            return new Owner(message.author().id(), message.author().isTask());
        }
    }

    private static final class Share {
        final TreeMap<LogMessage, Entry> entries = new TreeMap<>(AS_WRITTEN);
        long bytes;

        long firstSerial() {
            return entries.firstEntry().getValue().serial();
        }
    }

    private final Section own = new Section();
    private final Section copies = new Section();
    private final Map<Integer, Long> lossesByDisk = new TreeMap<>();
    private final TreeMap<Long, Entry> bySerial = new TreeMap<>();
    private long limitBytes;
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
        Section section = isOwn ? own : copies;
        section.add(dated, isOwn);
        section.trim();
    }

    /** Adds what an earlier book of this node's had. */
    synchronized void addEarlier(LogPage page, int ownDisk) {
        page.messages().forEach(dated -> sectionOf(dated, ownDisk).add(dated, false));
        page.losses().forEach(this::note);
        dropped += page.dropped();
        limit(limitBytes);
    }

    /** Adds as many of another node's messages as fit in {@code roomBytes}, the last first, and drops none. Says whether the book changed. */
    synchronized boolean merge(LogPage page, int ownDisk, long roomBytes) {
        long before = serial;
        for (Dated dated : page.messages().reversed()) {
            Section section = sectionOf(dated, ownDisk);
            if (section.bytes + bytesOf(dated.message()) <= Math.min(roomBytes, limitBytes)) {
                section.add(dated, false);
            }
        }
        Map<Integer, Long> knownLosses = Map.copyOf(lossesByDisk);
        page.losses().forEach(this::note);
        return serial > before || !knownLosses.equals(lossesByDisk);
    }

    synchronized boolean has(Dated dated) {
        return own.has(dated.message()) || copies.has(dated.message());
    }

    synchronized void limit(long mostBytes) {
        limitBytes = mostBytes;
        own.trim();
        copies.trim();
    }

    synchronized long bytes() {
        return own.bytes + copies.bytes;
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
        List<Loss> losses = lossesByDisk.entrySet().stream()
                .map(loss -> new Loss(loss.getKey(), loss.getValue()))
                .toList();
        return new LogPage(messages, dropped, serial, losses);
    }

    private void note(Loss loss) {
        lossesByDisk.merge(loss.disk(), loss.messages(), Math::max);
    }

    private Section sectionOf(Dated dated, int ownDisk) {
        return dated.disk() == ownDisk ? own : copies;
    }

    /** Messages that share one limit. */
    private final class Section {
        private final Map<Owner, Share> shares = new HashMap<>();
        long bytes;

        boolean has(LogMessage message) {
            Share share = shares.get(Owner.of(message));
            return share != null && share.entries.containsKey(message);
        }

        void add(Dated dated, boolean isOwn) {
            if (!LogBook.this.has(dated)) {
                LogMessage message = dated.message();
                Share share = shares.computeIfAbsent(Owner.of(message), _ -> new Share());
                var entry = new Entry(++serial, dated, isOwn);
                share.entries.put(message, entry);
                bySerial.put(serial, entry);
                share.bytes += bytesOf(message);
                bytes += bytesOf(message);
            }
        }

        /** It frees a quarter at once, so that ranking the objects costs little for each message. */
        void trim() {
            if (bytes <= limitBytes) {
                return;
            }
            var largestFirst = new PriorityQueue<Share>(Comparator.comparingLong((Share share) -> share.bytes)
                    .reversed()
                    .thenComparingLong(Share::firstSerial));
            largestFirst.addAll(shares.values());
            while (bytes > limitBytes - limitBytes / 4) {
                Share share = largestFirst.remove();
                Entry oldest = share.entries.pollFirstEntry().getValue();
                bySerial.remove(oldest.serial());
                share.bytes -= bytesOf(oldest.dated().message());
                bytes -= bytesOf(oldest.dated().message());
                dropped += this == own ? 1 : 0;
                if (!share.entries.isEmpty()) {
                    largestFirst.add(share);
                }
            }
            shares.values().removeIf(share -> share.entries.isEmpty());
        }
    }
}
