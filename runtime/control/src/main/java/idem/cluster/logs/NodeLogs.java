package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.store.FreeSpace;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.verifier.logs.LogMessage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's part of every run's log. Writing a message only puts it in a {@link LogBook}. It goes to the disk and to the
 * other {@link LogKeepers} a moment later, and less often the more there is, so a program that floods its log can't flood those.
 * The {@link LogRepairer} makes up for copies that are lost.
 */
public final class NodeLogs {
    private static final long FOLDER_BYTES = 256 << 20;

    /** The servers together keep about this much of a run, and as much again in copies. So do the workers. That is so that one client can gather it. */
    private static final long CLUSTER_BYTES = 128 << 20;

    private static final long LEAST_BOOK_BYTES = 256 << 10;
    private static final long MOST_BOOK_BYTES = 32 << 20;
    private static final int HEAP_FRACTION = 64;
    private static final long MOST_UNANSWERED_BYTES = 4 << 20;
    private static final long LEAST_GAP_MS = 10;
    private static final long BYTES_PER_MS = 8 << 10;
    private static final Duration KEPT_IN_MEMORY = Duration.ofSeconds(30);

    /** A log that the disk refuses waits in memory for room, unless more than this many are open. */
    private static final int MOST_WAITING_LOGS = 8;

    private final DiskCalls diskCalls;
    private final LogFolder folder;
    private final Address self;
    private final Supplier<Collection<NodeRecord>> nodes;
    private final Set<String> knownRuns;
    private final LogRepairer repairer;
    private final Calls calls;
    private final Loop loop;
    private final LongSupplier wallClockMs;
    private final Map<String, RunLog> open = new ConcurrentHashMap<>();
    private final Map<Address, Long> unansweredBytes = new ConcurrentHashMap<>();
    private volatile Map<Long, String> running = Map.of();
    private volatile LogKeepers keepers = new LogKeepers(List.of());
    private volatile int disk;
    private volatile boolean isWorker;

    /**
     * It uses {@code loop} only for timers, and offloads all else.
     *
     * @param knownRuns a live view of the identities of the runs that this disk knows, without the deleted ones
     */
    public NodeLogs(
            Path folder,
            Address self,
            Supplier<Collection<NodeRecord>> nodes,
            Set<String> knownRuns,
            Calls calls,
            Loop loop,
            LongSupplier wallClockMs) {
        diskCalls = new DiskCalls(loop::nanoTime);
        this.folder = new LogFolder(folder, FOLDER_BYTES, new FreeSpace(folder.resolveSibling(".")), diskCalls);
        this.self = self;
        this.nodes = nodes;
        this.calls = calls;
        this.loop = loop;
        this.wallClockMs = wallClockMs;
        this.knownRuns = knownRuns;
        repairer = new LogRepairer(this, self, calls, loop);
    }

    public void start() {
        repairer.start();
    }

    public void viewed(View view, int ownDisk) {
        disk = ownDisk;
        keepers = LogKeepers.among(nodes.get());
        isWorker = nodes.get().stream().anyMatch(node -> node.disk() == ownDisk && !node.isServer());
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

    /** Keeps a part of another node's log, and says so once that is synced. A run that this disk does not know may have been deleted. */
    public synchronized Reply merge(Request.MergeLog part) {
        String identity = part.identity();
        if (!knownRuns.contains(identity) && !running.containsValue(identity)) {
            return new Reply.NotYet("it does not know that run");
        }
        RunLog log = open.get(identity);
        if (log != null && log.isStored && log.isIdle()) {
            // Once it is closed, it need not share its room with other runs.
            open.remove(identity, log);
        }
        LogBook book = bookOf(identity);
        boolean hasNews = book.merge(part.page(), disk, bookBytes(identity));
        LogFolder.Outcome outcome = hasNews || open.containsKey(identity)
                ? folder.writeRepaired(identity, book.since(0, _ -> true))
                : LogFolder.Outcome.SYNCED;
        if (hasNews && outcome == LogFolder.Outcome.SYNCED) {
            repairer.changed(identity);
        }
        return switch (outcome) {
            case SYNCED -> part.page().messages().stream().allMatch(book::has) ? new Reply.Done() : new Reply.LogFull();
            case OVER_LIMIT -> new Reply.LogFull();
            case FAILED -> new Reply.Refused("its disk refuses the log");
        };
    }

    /** It may read the disk. */
    public LogPage read(Request.ReadLog asked) {
        return bookOf(asked.identity()).since(asked.cursor(), asked::wants);
    }

    /** It reads the disk. If that hangs, nothing more can be handed over, and nobody should wait. */
    public Reply uncopied(Request.UncopiedLogs asked) {
        if (diskCalls.isAnyHung()) {
            return new Reply.UncopiedLogs(List.of());
        }
        List<String> runs = new ArrayList<>();
        open.values().stream().filter(log -> log.storing.isBusy()).forEach(log -> runs.add(log.identity));
        runs.addAll(repairer.uncopied(asked.staying()));
        return new Reply.UncopiedLogs(runs);
    }

    /** Drops a run's log. It blocks on the disk. */
    public synchronized void delete(String identity) {
        open.remove(identity);
        folder.delete(identity);
        repairer.forget(identity);
    }

    LogKeepers keepers() {
        return keepers;
    }

    int disk() {
        return disk;
    }

    boolean stays() {
        return keepers.staying().stream().anyMatch(node -> node.disk() == disk);
    }

    /** Says whether more of a run's lines are to be expected here. */
    boolean mayGrow(String identity) {
        return running.containsValue(identity) && stays();
    }

    List<String> storedBeyond(Set<String> found) {
        return folder.find(knownRuns, found);
    }

    private RunLog logOf(String identity) {
        return open.computeIfAbsent(identity, RunLog::new);
    }

    /** A log that nobody is writing is in memory only while it is used. Its cursors stay valid until its file changes. */
    private synchronized LogBook bookOf(String identity) {
        RunLog log = open.get(identity);
        if (log != null) {
            return log.loaded();
        }
        LogPage stored = folder.read(identity).orElseGet(() -> new LogPage(List.of(), 0, firstSerial()));
        var book = new LogBook(Long.MAX_VALUE, stored.cursor());
        book.addEarlier(stored, disk);
        return book;
    }

    private long firstSerial() {
        return wallClockMs.getAsLong() << 20;
    }

    /** A node that is slow to answer goes without, so that copies don't pile up on the way to it. */
    private void send(Address keeper, Request.KeepLog copies, long bytes) {
        if (unansweredBytes.getOrDefault(keeper, 0L) < MOST_UNANSWERED_BYTES) {
            unansweredBytes.merge(keeper, bytes, Long::sum);
            var _ = calls.send(keeper, copies, Timeouts.ANSWER)
                    .whenComplete((_, _) -> unansweredBytes.merge(keeper, -bytes, Long::sum));
        }
    }

    /** A stopped run's log grows only by what other nodes hand over, so it need not leave room for others. */
    private long bookBytes(String identity) {
        long bytes = Runtime.getRuntime().maxMemory() / HEAP_FRACTION;
        if (running.containsValue(identity)) {
            bytes = Math.min(
                    CLUSTER_BYTES / Math.max(1, isWorker ? keepers.staying().size() : keepers.servers()), bytes);
        }
        return Math.clamp(
                bytes / (open.containsKey(identity) ? Math.max(1, open.size()) : 1), LEAST_BOOK_BYTES, MOST_BOOK_BYTES);
    }

    /** Hundreds of workers must send a server no more than a few would, since it also votes. */
    private int sendersPerKeeper() {
        LogKeepers now = keepers;
        return isWorker ? Math.max(1, now.staying().size() / Math.max(1, now.servers()) - 1) : 1;
    }

    private final class RunLog {
        final LogBook book;
        final Chore storing = new Chore(this::store, () -> 1);
        private final Chore copying = new Chore(this::copy, NodeLogs.this::sendersPerKeeper);
        private final String identity;
        volatile boolean isStored;
        private boolean isLoaded;
        private long copied;

        RunLog(String identity) {
            this.identity = identity;
            book = new LogBook(bookBytes(identity), firstSerial());
            closeLater();
        }

        void addOwn(LogMessage message) {
            book.add(new Dated(wallClockMs.getAsLong(), message, disk), true);
            copying.request();
            storing.request();
        }

        /** The node may have been restarted during the run. The caller holds the lock of the {@link NodeLogs}. */
        LogBook loaded() {
            if (!isLoaded) {
                folder.read(identity).ifPresent(page -> book.addEarlier(page, disk));
                isLoaded = true;
            }
            return book;
        }

        private long store() {
            synchronized (NodeLogs.this) {
                if (equals(open.get(identity))) {
                    book.limit(bookBytes(identity));
                    repairer.changed(identity);
                    isStored = folder.write(identity, loaded().since(0, _ -> true));
                }
                return book.bytes();
            }
        }

        private long copy() {
            LogPage fresh = book.ownSince(copied);
            copied = fresh.cursor();
            long bytes = fresh.messages().stream()
                    .mapToLong(dated -> LogBook.bytesOf(dated.message()))
                    .sum();
            if (bytes > 0) {
                keepers.of(disk).stream()
                        .map(NodeRecord::address)
                        .filter(keeper -> !keeper.equals(self))
                        .forEach(keeper -> send(keeper, new Request.KeepLog(identity, fresh.messages()), bytes));
            }
            return bytes;
        }

        boolean isIdle() {
            return !running.containsValue(identity) && !storing.isBusy() && !copying.isBusy();
        }

        private void closeLater() {
            loop.after(KEPT_IN_MEMORY, () -> {
                if (!isIdle()) {
                    closeLater();
                } else if (!isStored && equals(open.get(identity)) && open.size() <= MOST_WAITING_LOGS) {
                    storing.request();
                    closeLater();
                } else {
                    open.remove(identity, this);
                }
            });
        }
    }

    /** Work that is done soon after it is asked for, never twice at once, and with a rest for the bytes that it reports. */
    private final class Chore {
        private final LongSupplier work;
        private final IntSupplier restFactor;
        private final AtomicBoolean isBusy = new AtomicBoolean();
        private volatile boolean isWanted;

        Chore(LongSupplier work, IntSupplier restFactor) {
            this.restFactor = restFactor;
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
                                Duration.ofMillis(LEAST_GAP_MS + (bytes == null ? 0 : bytes / BYTES_PER_MS))
                                        .multipliedBy(restFactor.getAsInt()),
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
