package idem.cluster.access;

import idem.cluster.index.RecordLog;
import idem.cluster.transport.DistinctLog;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One disk's copy of the log of changes. It is a set that only grows, so copies merge whatever has become of the control group.
 * Only the records' ids stay in memory. It is thread-safe, and blocks on the disk.
 */
public final class ChangeLog implements AutoCloseable {
    public static final int PAGE_RECORDS = 5_000;

    private static final RecordCodec<Change> CODEC = RecordCodec.of(Change.class);

    private final RecordLog file;
    private final Object writing = new Object();
    private final DistinctLog log = new DistinctLog();
    private final List<Change> unwritten = new ArrayList<>();
    private @Nullable ChangeIds held;
    private boolean closed;

    /**
     * All who come during one write share the next, and only the first of them waits for {@link #writing}. If each did, it would find
     * newer records there and sync again, so that one caller would leave for each sync.
     */
    private CompletableFuture<Boolean> nextWrite = new CompletableFuture<>();

    private int sharers;

    public ChangeLog(RecordLog file) {
        this.file = file;
    }

    public synchronized ChangeIds ids() {
        if (held == null) {
            held = ChangeIds.NONE.plus(read());
        }
        return held;
    }

    /**
     * Adds the records that are new, and says whether all that it has are synced. What the disk refuses waits in memory for the
     * next call.
     */
    public boolean keep(List<Change> records) {
        CompletableFuture<Boolean> shared;
        boolean isFirst;
        synchronized (this) {
            add(records);
            shared = nextWrite;
            isFirst = sharers++ == 0;
        }
        if (isFirst) {
            try {
                shared.complete(write());
            } finally {
                shared.complete(false);
            }
        }
        return shared.join();
    }

    /** Returns a page of the records that another copy lacks. Any that prove damaged no longer count as held, and so come again. */
    public synchronized List<Change> beyond(ChangeIds known) {
        if (known.include(ids())) {
            return List.of();
        }
        List<Change> all = read();
        held = ChangeIds.NONE.plus(all);
        return all.stream()
                .filter(one -> !known.contains(one.nonce(), one.number()))
                .limit(PAGE_RECORDS)
                .toList();
    }

    /** Lets a write that has begun end, so that the folder may be opened again or deleted. */
    @Override
    public void close() {
        synchronized (writing) {
            closed = true;
        }
    }

    private boolean write() {
        synchronized (writing) {
            List<Change> batch = beginWrite();
            if (closed || batch.isEmpty()) {
                return batch.isEmpty();
            }
            try {
                for (Change one : batch) {
                    file.append(CODEC.encode(one));
                }
                file.sync();
                forgetWritten(batch.size());
                return true;
            } catch (IOException e) {
                log.report("the log of changes can't be written, and is kept in memory meanwhile: " + e);
                return false;
            }
        }
    }

    private synchronized void add(List<Change> records) {
        List<Change> news = records.stream()
                .filter(one -> !ids().contains(one.nonce(), one.number()))
                .toList();
        held = ids().plus(news);
        unwritten.addAll(news);
    }

    private synchronized List<Change> beginWrite() {
        nextWrite = new CompletableFuture<>();
        sharers = 0;
        return List.copyOf(unwritten);
    }

    private synchronized void forgetWritten(int count) {
        unwritten.subList(0, count).clear();
    }

    /** Returns every record that is sound. */
    public synchronized List<Change> read() {
        try {
            return Stream.concat(file.readAll().records().stream().map(CODEC::decode), unwritten.stream())
                    .distinct()
                    .toList();
        } catch (IOException e) {
            log.report("the log of changes can't be read: " + e);
            return List.copyOf(unwritten);
        }
    }
}
