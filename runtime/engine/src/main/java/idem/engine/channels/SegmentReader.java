package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands the segments of a batch, as {@link BatchWriter} lays them out, to their inboxes. */
final class SegmentReader {
    private static final int SEGMENTS_PREFETCHED = 32;
    private static final int MOST_BYTES_PREFETCHED = 128 << 10;
    private static final int CACHE_LINE_BYTES = 64;

    /** Fewer inboxes than this are likely to be in the cache. */
    private static final int LEAST_COLD_INBOXES = 256;

    private final ChannelTable table;
    private final List<Cell> mentioned = new ArrayList<>();
    private final int[] channelHashes = new int[SEGMENTS_PREFETCHED];

    /** Is shown each segment's inbox, once that has taken the segment. */
    @Nullable
    Consumer<Inbox> watcher;

    /** How many segments have held anything new. */
    long segments;

    /** It only keeps the JIT from leaving {@link #prefetchBytes} out. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    SegmentReader(ChannelTable table) {
        this.table = table;
    }

    /** Reads up to {@code end}, and returns the least time that any request will wait, or {@link Long#MAX_VALUE} if there is none. */
    long read(ByteSource in, int end, SharedBytes batch, Cell[] cells, long nowNs) {
        long leastSlackNs = Long.MAX_VALUE;
        long age = 0;
        prefetchBytes(batch.array(), in.position(), Math.min(end - in.position(), MOST_BYTES_PREFETCHED));
        for (int count = 0; in.position() < end; count++) {
            if (count % SEGMENTS_PREFETCHED == 0 && table.inboxes.size() >= LEAST_COLD_INBOXES) {
                prefetchInboxes(in, end);
            }
            long sender = in.signed();
            long receiver = in.signed();
            long ageAndKind = in.signed();
            long kind = ageAndKind & BatchWriter.KIND_MASK;
            age += ageAndKind >> BatchWriter.KIND_BITS;
            Inbox inbox = table.receiving(sender, receiver, kind == BatchWriter.REPLIES);
            leastSlackNs = Math.min(leastSlackNs, inbox.slackNs(nowNs));
            long start = in.unsigned();
            int positions = kind == BatchWriter.LONE_MARK ? Entry.MARK_WORDS : (int) in.unsigned();
            if (start + positions >= inbox.received) {
                inbox.age = age;
            }
            if (kind != BatchWriter.LONE_MARK) {
                readInto(inbox, start, positions, in, batch, cells);
            } else if (inbox.takeMark(start, in.getLong(), in.signed())) {
                segments++;
            }
            if (watcher != null) {
                watcher.accept(inbox);
            }
        }
        return leastSlackNs;
    }

    private void readInto(Inbox inbox, long start, int positions, ByteSource in, SharedBytes batch, Cell[] cells) {
        long startHash = in.getLong();
        long endHash = in.getLong();
        for (long left = in.unsigned(); left > 0; left--) {
            mentioned.add(cells[in.below(cells.length)]);
        }
        if (inbox.take(start, startHash, endHash, positions, in, batch, mentioned)) {
            segments++;
        }
        mentioned.clear();
    }

    /** Another core wrote the batch, and going from header to header would wait for one miss after another. */
    private void prefetchBytes(byte[] bytes, int from, int count) {
        int sum = 0;
        for (int at = 0; at < count; at += CACHE_LINE_BYTES) {
            sum += bytes[from + at];
        }
        prefetchedSum = sum;
    }

    /** Looks ahead at the next few segments' channels, so that the cache misses of finding their inboxes overlap. */
    private void prefetchInboxes(ByteSource in, int end) {
        int start = in.position();
        int count = 0;
        for (; count < SEGMENTS_PREFETCHED && in.position() < end; count++) {
            long sender = in.signed();
            long receiver = in.signed();
            long kind = in.signed() & BatchWriter.KIND_MASK;
            channelHashes[count] = Channel.hashOf(sender, receiver, kind == BatchWriter.REPLIES);
            if (kind == BatchWriter.LONE_MARK) {
                skipLoneMark(in);
            } else {
                skip(in);
            }
        }
        in.seek(start);
        table.inboxes.prefetch(channelHashes, count);
    }

    /** Moves past the rest of a segment, after its kind. */
    private static void skip(ByteSource in) {
        skipNumbers(in, 2);
        in.seek(in.position() + 2 * Long.BYTES);
        skipNumbers(in, in.unsigned() + 1);
        int packedBytes = in.getInt();
        in.seek(in.position() + packedBytes);
    }

    private static void skipLoneMark(ByteSource in) {
        skipNumbers(in, 1);
        in.seek(in.position() + Long.BYTES);
        skipNumbers(in, 1);
    }

    private static void skipNumbers(ByteSource in, long count) {
        for (long left = count; left > 0; left--) {
            var _ = in.unsigned();
        }
    }
}
