package idem.engine.reuse;

import idem.engine.ports.CacheDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * A file of replies. Its head only says where to look, so that needs no checksum.
 *
 * <pre>
 * functions: int | replies: int | functions x (code: long, the cost of its replies in ns: long)
 *     | replies x (key's prefix: long, caller: int, bytes: int) | replies x {@link SealedReply}
 * </pre>
 */
final class Segment {
    private static final int FULL_BYTES = 1 << 20;
    private static final int COUNTS_BYTES = 2 * Integer.BYTES;
    private static final int ROW_BYTES = 16;
    private static final int MOST_REPLIES = FULL_BYTES / SealedReply.HEAD_BYTES + 1;

    /** Where a reply is in its file. */
    record Row(long prefix, int caller, int position, int bytes) {}

    record Head(Map<Long, Long> costNsByFunction, List<Row> rows) {}

    private final Map<Long, Long> costNsByFunction = new TreeMap<>();
    private final List<StoredReply> entries = new ArrayList<>();
    private int replyBytes;

    /** Is empty if the file is no segment, or its head makes no sense. */
    static Optional<Head> readHead(CacheDisk.Bases disk, String file, IntPredicate isWantedCaller) {
        boolean isSegment = file.endsWith(CacheDisk.REPLIES) || file.endsWith(CacheDisk.TAPES);
        ByteBuffer counts = ByteBuffer.wrap(isSegment ? disk.read(file, 0, COUNTS_BYTES) : new byte[0]);
        if (counts.remaining() < COUNTS_BYTES) {
            return Optional.empty();
        }
        int functions = counts.getInt();
        int replies = counts.getInt();
        if (functions < 1 || functions > replies || replies > MOST_REPLIES) {
            return Optional.empty();
        }
        int headBytes = ROW_BYTES * (functions + replies);
        ByteBuffer in = ByteBuffer.wrap(disk.read(file, COUNTS_BYTES, headBytes));
        if (in.remaining() < headBytes) {
            return Optional.empty();
        }
        var head = new Head(new TreeMap<>(), new ArrayList<>());
        for (int left = functions; left > 0; left--) {
            head.costNsByFunction.put(in.getLong(), in.getLong());
        }
        for (int position = COUNTS_BYTES + headBytes; in.hasRemaining(); ) {
            var row = new Row(in.getLong(), in.getInt(), position, in.getInt());
            if (row.bytes <= 0 || row.bytes > SealedReply.MOST_BYTES || position > 2 * FULL_BYTES) {
                return Optional.empty();
            }
            if (isWantedCaller.test(row.caller)) {
                head.rows.add(row);
            }
            position += row.bytes;
        }
        return Optional.of(head);
    }

    void add(StoredReply entry) {
        costNsByFunction.merge(entry.query().function(), entry.reply().costNs(), Long::sum);
        entries.add(entry);
        replyBytes += entry.reply().bytes().length;
    }

    boolean isFull() {
        return replyBytes >= FULL_BYTES;
    }

    /** It must not be empty. */
    void addTo(CacheDisk disk, String ending) {
        ByteBuffer out =
                ByteBuffer.allocate(COUNTS_BYTES + ROW_BYTES * (costNsByFunction.size() + entries.size()) + replyBytes);
        out.putInt(costNsByFunction.size()).putInt(entries.size());
        costNsByFunction.forEach((function, costNs) -> out.putLong(function).putLong(costNs));
        long name = 0;
        for (StoredReply entry : entries) {
            out.putLong(entry.query().prefix())
                    .putInt(entry.query().caller())
                    .putInt(entry.reply().bytes().length);
            name = 31 * name + entry.query().prefix() + entry.query().caller();
        }
        entries.forEach(entry -> out.put(entry.reply().bytes()));
        disk.add(HexFormat.of().toHexDigits(name) + ending, out.array());
    }
}
