package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.verifier.logs.LogMessage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's part of every run's log. Writing a message only puts it in a {@link LogBook}. It goes to the disk and to the
 * next two nodes a moment later, and less often the more there is, so a program that floods its log can't flood those.
 */
public final class NodeLogs {
    private static final int OTHER_COPIES = 2;
    private static final long FOLDER_BYTES = 256 << 20;

    /** All nodes together keep about this much of a run, so that one client can gather it. */
    private static final long CLUSTER_BYTES = 128 << 20;

    private static final long LEAST_BOOK_BYTES = 256 << 10;
    private static final long MOST_BOOK_BYTES = 32 << 20;
    private static final int HEAP_FRACTION = 64;
    private static final long MOST_UNANSWERED_BYTES = 4 << 20;
    private static final long LEAST_GAP_MS = 10;
    private static final long BYTES_PER_MS = 8 << 10;
    private static final Duration KEPT_IN_MEMORY = Duration.ofSeconds(30);

    private final LogFolder folder;
    private final Address self;
    private final Supplier<Collection<NodeRecord>> nodes;
    private final Calls calls;
    private final Loop loop;
    private final LongSupplier wallClockMs;
    private final Map<String, RunLog> open = new ConcurrentHashMap<>();
    private final Map<Address, Long> unansweredBytes = new ConcurrentHashMap<>();
    private volatile Map<Long, String> running = Map.of();

    /** It uses {@code loop} only for timers, and offloads all else. */
    public NodeLogs(
            Path folder,
            Address self,
            Supplier<Collection<NodeRecord>> nodes,
            Calls calls,
            Loop loop,
            LongSupplier wallClockMs) {
        this.folder = new LogFolder(folder, FOLDER_BYTES);
        this.self = self;
        this.nodes = nodes;
        this.calls = calls;
        this.loop = loop;
        this.wallClockMs = wallClockMs;
    }

    public void viewed(View view) {
        running = view.identities();
    }

    /** Returns what takes the messages of a run in the latest view. Any thread may call that, and it never waits for a disk. */
    public Consumer<LogMessage> sinkOf(long run) {
        String identity = running.get(run);
        return identity == null ? _ -> {} : message -> logOf(identity).addOwn(message);
    }

    /** Keeps another node's messages. */
    public void keep(Request.KeepLog copies) {
        RunLog log = logOf(copies.identity());
        copies.messages().forEach(dated -> log.book.add(dated, false));
        log.storing.request();
    }

    /** It may read the disk. */
    public LogPage read(Request.ReadLog asked) {
        return logOf(asked.identity()).loaded().since(asked.cursor(), asked::wants);
    }

    /** Drops a run's log. It blocks on the disk. */
    public void delete(String identity) {
        open.remove(identity);
        folder.delete(identity);
    }

    private RunLog logOf(String identity) {
        return open.computeIfAbsent(identity, RunLog::new);
    }

    private List<Address> liveNodes() {
        return nodes.get().stream()
                .filter(NodeRecord::isLive)
                .sorted(Comparator.comparingInt(NodeRecord::node))
                .map(NodeRecord::address)
                .toList();
    }

    private List<Address> keepers() {
        List<Address> ring = new ArrayList<>(liveNodes());
        Collections.rotate(ring, -ring.indexOf(self));
        ring.remove(self);
        return ring.subList(0, Math.min(OTHER_COPIES, ring.size()));
    }

    /** A node that is slow to answer goes without, so that copies don't pile up on the way to it. */
    private void send(Address keeper, Request.KeepLog copies, long bytes) {
        if (unansweredBytes.getOrDefault(keeper, 0L) < MOST_UNANSWERED_BYTES) {
            unansweredBytes.merge(keeper, bytes, Long::sum);
            var _ = calls.send(keeper, copies, Timeouts.ANSWER)
                    .whenComplete((_, _) -> unansweredBytes.merge(keeper, -bytes, Long::sum));
        }
    }

    private long bookBytes(int liveNodes) {
        long ofHeap = Runtime.getRuntime().maxMemory() / HEAP_FRACTION / Math.max(1, open.size());
        return Math.clamp(Math.min(CLUSTER_BYTES / Math.max(1, liveNodes), ofHeap), LEAST_BOOK_BYTES, MOST_BOOK_BYTES);
    }

    private final class RunLog {
        final LogBook book;
        final Chore storing = new Chore(this::store);
        private final Chore copying = new Chore(this::copy);
        private final String identity;
        private boolean isLoaded;
        private long copied;

        RunLog(String identity) {
            this.identity = identity;
            book = new LogBook(bookBytes(liveNodes().size()), wallClockMs.getAsLong() << 20);
            closeLater();
        }

        void addOwn(LogMessage message) {
            book.add(new Dated(wallClockMs.getAsLong(), message), true);
            copying.request();
            storing.request();
        }

        /** The node may have been restarted during the run. */
        synchronized LogBook loaded() {
            if (!isLoaded) {
                folder.read(identity).ifPresent(book::addEarlier);
                isLoaded = true;
            }
            return book;
        }

        private long store() {
            book.limit(bookBytes(liveNodes().size()));
            folder.write(identity, loaded().since(0, _ -> true));
            return book.bytes();
        }

        private long copy() {
            LogPage fresh = book.ownSince(copied);
            copied = fresh.cursor();
            long bytes = fresh.messages().stream()
                    .mapToLong(dated -> LogBook.bytesOf(dated.message()))
                    .sum();
            if (bytes > 0) {
                keepers().forEach(keeper -> send(keeper, new Request.KeepLog(identity, fresh.messages()), bytes));
            }
            return bytes;
        }

        private void closeLater() {
            loop.after(KEPT_IN_MEMORY, () -> {
                if (running.containsValue(identity) || storing.isBusy() || copying.isBusy()) {
                    closeLater();
                } else {
                    open.remove(identity);
                }
            });
        }
    }

    /** Work that is done soon after it is asked for, never twice at once, and with a rest for the bytes that it reports. */
    private final class Chore {
        private final LongSupplier work;
        private final AtomicBoolean isBusy = new AtomicBoolean();
        private volatile boolean isWanted;

        Chore(LongSupplier work) {
            this.work = work;
        }

        boolean isBusy() {
            return isBusy.get();
        }

        void request() {
            isWanted = true;
            if (!isBusy.get() && isBusy.compareAndSet(false, true)) {
                var _ = loop.offload(this::perform)
                        .whenComplete((bytes, _) -> loop.after(
                                Duration.ofMillis(LEAST_GAP_MS + (bytes == null ? 0 : bytes / BYTES_PER_MS)),
                                this::rested));
            }
        }

        private long perform() {
            isWanted = false;
            return work.getAsLong();
        }

        private void rested() {
            isBusy.set(false);
            if (isWanted) {
                request();
            }
        }
    }
}
