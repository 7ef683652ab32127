package idem.engine.links;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A host's spare arrays for logs. A batch is kept for a few seconds, which is the worst lifetime for a generational
 * collector: long enough to be copied and promoted, and then dead. A page is promoted once, and used again and again.
 * It is thread-safe.
 */
public final class Pages {
    private static final int LEAST_SHIFT = 8;
    private static final int MOST_SHIFT = 18;

    /** No larger page is kept. */
    public static final int LARGEST_BYTES = 1 << MOST_SHIFT;

    private final AtomicLong spareBytes = new AtomicLong();
    private final List<Shelf> shelves =
            Stream.generate(Shelf::new).limit(MOST_SHIFT - LEAST_SHIFT + 1).toList();

    /** An array, and how many shares of it have not been released. */
    static final class Page {
        final byte[] bytes;
        final AtomicInteger readers = new AtomicInteger();

        private Page(int size) {
            bytes = new byte[size];
        }
    }

    /** The pages of one size. */
    private final class Shelf {
        private final ArrayDeque<Page> spare = new ArrayDeque<>();
        private int fewestSpare;

        synchronized @Nullable Page poll() {
            Page page = spare.pollLast();
            fewestSpare = Math.min(fewestSpare, spare.size());
            spareBytes.addAndGet(page == null ? 0 : -page.bytes.length);
            return page;
        }

        synchronized void add(Page page) {
            spare.addLast(page);
            spareBytes.addAndGet(page.bytes.length);
        }

        synchronized void dropIdle() {
            for (int left = Math.ceilDiv(fewestSpare, 2); left > 0; left--) {
                spareBytes.addAndGet(-spare.removeFirst().bytes.length);
            }
            fewestSpare = spare.size();
        }
    }

    /** Leaves to the collector half of the pages that nobody has needed since the last call. */
    public void dropIdle() {
        shelves.forEach(Shelf::dropIdle);
    }

    /** Leaves to the collector the spare pages beyond so many bytes, the largest first. */
    public void keepAtMost(long bytes) {
        for (int retentionClass = shelves.size() - 1; retentionClass >= 0 && spareBytes.get() > Math.max(0, bytes); ) {
            retentionClass -= shelves.get(retentionClass).poll() == null ? 1 : 0;
        }
    }

    public long spareBytes() {
        return spareBytes.get();
    }

    static Page exactly(int bytes) {
        return new Page(bytes);
    }

    Page take(int leastBytes) {
        if (leastBytes > LARGEST_BYTES) {
            return new Page(leastBytes);
        }
        int shift = shiftOf(leastBytes);
        Page page = shelves.get(shift - LEAST_SHIFT).poll();
        return page == null ? new Page(1 << shift) : page;
    }

    /** Takes a page that its log is done with. It is used again only if nobody else is reading it. */
    void give(Page page) {
        if (page.bytes.length <= LARGEST_BYTES && Integer.bitCount(page.bytes.length) == 1 && page.readers.get() == 0) {
            shelves.get(shiftOf(page.bytes.length) - LEAST_SHIFT).add(page);
        }
    }

    private static int shiftOf(int bytes) {
        return Math.max(LEAST_SHIFT, Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, 1) - 1));
    }
}
