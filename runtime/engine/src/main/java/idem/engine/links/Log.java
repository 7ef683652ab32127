package idem.engine.links;

import static java.util.Objects.requireNonNull;

import idem.engine.futures.FutureName;
import idem.engine.links.Pages.Page;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches from one shard to another, end to end. A batch is written here and nowhere else. The network sends it from
 * here, a receiver on this node reads it here, and here it stays for a replay. Only a replay reads a page whose batches
 * have all been sent, so that may go to the disk.
 */
final class Log extends ByteWriter {
    /** A batch that outgrows its page moves to the next, so a page should have room for several. */
    private static final int BATCHES_PER_PAGE = 4;

    /** The last page is half empty, and every link has one. So a page is no more than a small share of its log. */
    private static final int PAGES_PER_LOG = 8;

    /** What follows a very large value must not make it move again. */
    private static final int SPARE_DIVISOR = 16;

    private static final int LARGE_BYTES = 8 << 10;

    private final Pages pool;

    /** The older pages, which are on the disk or on their way there, unless it refused them. */
    private final ArrayDeque<Extent> cold = new ArrayDeque<>(0);

    /** The rest. The last is being written. */
    private final ArrayDeque<Extent> hot = new ArrayDeque<>(1);

    private long pageBytes;
    private long spilledBytes;

    /** A replay reads in order, so one page is all that is worth keeping. */
    private @Nullable Extent lastRead;

    private byte[] lastReadBytes = NO_BYTES;

    /** One page's worth of the log, in the heap or on the disk. */
    final class Extent {
        private @Nullable Page page;
        private int usedBytes;
        private int largestBatchBytes;
        private @Nullable Spill spill;
        private int placeInSpill;

        private Extent(Page page) {
            this.page = page;
            pageBytes += page.bytes.length;
        }

        int usedBytes() {
            return usedBytes;
        }

        SharedBytes share() {
            return share(0, usedBytes);
        }

        void spillTo(Spill file, int place) {
            spill = file;
            placeInSpill = place;
        }

        /** Leaves the heap, now that the disk has it, unless it has been trimmed meanwhile. */
        void evict() {
            if (page != null) {
                spilledBytes += usedBytes;
                releasePage();
            }
        }

        private SharedBytes share(int from, int length) {
            if (page != null) {
                return new SharedBytes(page.bytes, from, length, page.readers);
            }
            byte[] content =
                    equals(lastRead) ? lastReadBytes : requireNonNull(spill).read(placeInSpill);
            boolean hasMore = from + length < usedBytes;
            lastRead = hasMore ? this : null;
            lastReadBytes = hasMore ? content : NO_BYTES;
            return new SharedBytes(content, from, length, null);
        }

        /**
         * A page that the network or a queue still reads would stay in the heap, uncounted. And a large value overruns any credit,
         * so only the room that it takes here holds its sender back.
         */
        private boolean mayGo(long mostBatchBytes) {
            return requireNonNull(page).readers.get() == 0 && largestBatchBytes <= mostBatchBytes;
        }

        private void drop() {
            if (page == null) {
                spilledBytes -= usedBytes;
            } else {
                releasePage();
            }
            if (spill != null) {
                spill.dropPage();
            }
        }

        private void releasePage() {
            pageBytes -= requireNonNull(page).bytes.length;
            pool.give(page);
            page = null;
        }
    }

    /** A finished batch. {@code unsettled} is as in {@link Batch}. */
    record Logged(Extent extent, int start, int length, List<FutureName> unsettled) {
        /** Counts the bytes of its packet. */
        int bytes() {
            return Header.BATCH_BYTES + length;
        }

        boolean isSpilled() {
            return extent.page == null;
        }

        /** It blocks if the batch is spilled, and may then throw {@link LogLostException}. */
        SharedBytes share() {
            return extent.share(start, length);
        }

        Batch copy() {
            return new Batch(share().copyAfter(NO_BYTES), unsettled);
        }
    }

    Log(Pages pool) {
        this.pool = pool;
    }

    /** Counts the pages that are in the heap. */
    long pageBytes() {
        return pageBytes;
    }

    /** Counts the batches' bytes that are only on the disk. */
    long spilledBytes() {
        return spilledBytes;
    }

    /** Ends the batch that has been written, which is one word or more, and starts the next. */
    Logged cut(List<FutureName> unsettled) {
        var batch = new Logged(hot.getLast(), start, size(), unsettled);
        batch.extent.usedBytes = end;
        batch.extent.largestBatchBytes = Math.max(batch.extent.largestBatchBytes, batch.length);
        start = end;
        return batch;
    }

    /** Adds the full pages before that of the {@code firstUnsent} batch, if there is one, up to one that must stay. None is added twice. */
    void takeCold(@Nullable Logged firstUnsent, long mostBatchBytes, List<Extent> extents) {
        while (hot.size() > 1
                && hot.getFirst().mayGo(mostBatchBytes)
                && (firstUnsent == null || isBefore(hot.getFirst(), firstUnsent))) {
            cold.addLast(hot.removeFirst());
            extents.add(cold.getLast());
        }
    }

    /** Gives back the pages before that of the {@code oldest} batch that is still needed, if any is. */
    void trim(@Nullable Logged oldest) {
        Extent kept = oldest != null ? oldest.extent : size() > 0 ? hot.getLast() : null;
        dropBefore(kept, cold);
        if (cold.isEmpty()) {
            dropBefore(kept, hot);
        }
        lastRead = null;
        lastReadBytes = NO_BYTES;
        if (kept == null) {
            bytes = NO_BYTES;
            start = 0;
            end = 0;
        }
    }

    /** Gives back its room on the disk. It must not be read afterwards. */
    void close() {
        dropBefore(null, cold);
    }

    @Override
    protected void makeRoom(int more) {
        int size = size();
        long usual = Math.min(
                Math.max(BATCHES_PER_PAGE * ((long) size + more), pageBytes / PAGES_PER_LOG), Pages.LARGEST_BYTES);
        long needed = (long) size + size / 2 + more + more / SPARE_DIVISOR;
        Page page = wouldWasteAPage(more)
                ? Pages.exactly(Math.toIntExact(needed))
                : pool.take(Math.toIntExact(Math.max(usual, needed)));
        System.arraycopy(bytes, start, page.bytes, 0, size);
        if (start == 0 && !hot.isEmpty()) {
            hot.removeLast().drop();
        }
        hot.addLast(new Extent(page));
        bytes = page.bytes;
        start = 0;
        end = size;
    }

    /** The usual page would stay largely empty after a value of over a quarter of it, and be most of a short log. */
    private boolean wouldWasteAPage(int more) {
        return more
                > (pageBytes + spilledBytes < Pages.LARGEST_BYTES
                        ? LARGE_BYTES
                        : Pages.LARGEST_BYTES / BATCHES_PER_PAGE);
    }

    /** A batch that is being sent again may be in a cold page, and so before every hot one. */
    private static boolean isBefore(Extent firstHot, Logged batch) {
        return batch.extent.spill == null && !firstHot.equals(batch.extent);
    }

    private static void dropBefore(@Nullable Extent kept, ArrayDeque<Extent> extents) {
        while (!extents.isEmpty() && !extents.getFirst().equals(kept)) {
            extents.removeFirst().drop();
        }
    }
}
