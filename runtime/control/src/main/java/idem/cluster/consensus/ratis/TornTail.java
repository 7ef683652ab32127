package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops an entry that was being written to the log when the power failed. It was never synced, so never confirmed. Ratis
 * would take the whole log for corrupt, and all the voters write the same entry at the same time.
 *
 * <pre>
 * | header (8) | length (varint) | entry | CRC-32C of both (4) | length ... | zeros, written beforehand |
 * </pre>
 *
 * A disk writes whole sectors, in any order, so a torn entry has a sector that is still zeros. All that follows it was not
 * synced either, and goes too. Should the zeros have replaced a confirmed entry, the replica is merely stale, and every replica that
 * reopens is suspected of that. Any other damage is left for Ratis to find.
 */
public final class TornTail {
    private static final int HEADER_BYTES = 8;
    private static final int SECTOR_BYTES = 512;
    private static final int MOST_LENGTH_BYTES = 4;

    private static final Logger LOG = LoggerFactory.getLogger(TornTail.class);

    private final byte[] log;

    private TornTail(byte[] log) {
        this.log = log;
    }

    static void dropFrom(Path openSegment) throws IOException {
        byte[] log = Files.readAllBytes(openSegment);
        int length = soundLength(log);
        if (length < log.length) {
            LOG.warn(
                    "{} has a half-written entry, so the {} bytes from there on are dropped; unless the power failed, check this disk",
                    openSegment,
                    new TornTail(log).endOfWriting(length) - length);
            try (RandomAccessFile file = new RandomAccessFile(openSegment.toFile(), "rw")) {
                file.setLength(length);
            }
        }
    }

    /** Returns where an open segment's torn end begins, or its length if it has none. */
    public static int soundLength(byte[] openSegment) {
        TornTail tail = new TornTail(openSegment);
        int start = HEADER_BYTES;
        while (tail.isWhole(start)) {
            start = tail.endOf(start);
        }
        return tail.isTorn(start) ? start : openSegment.length;
    }

    /** A flipped bit in a length can make an entry seem to reach into the zeros, but then whole ones lie inside it. */
    private boolean isTorn(int start) {
        int written = endOfWriting(start);
        boolean cutShort = Math.ceilDiv(written, SECTOR_BYTES) * SECTOR_BYTES < endOf(start)
                && IntStream.range(start, written).noneMatch(this::isWhole);
        return written > start && (cutShort || hasHole(start, Math.min(written, endOf(start)), written));
    }

    /** Says whether an entry has a sector in which nothing of it was written, though something after that sector was. */
    private boolean hasHole(int start, int end, int written) {
        for (int from = start; from < end; ) {
            int edge = (from / SECTOR_BYTES + 1) * SECTOR_BYTES;
            if (edge < written && IntStream.range(from, edge).allMatch(at -> log[at] == 0)) {
                return true;
            }
            from = edge;
        }
        return false;
    }

    private int endOfWriting(int start) {
        int written = log.length;
        while (written > start && log[written - 1] == 0) {
            written--;
        }
        return written;
    }

    private boolean isWhole(int start) {
        if (start >= log.length || log[start] == 0 || endOf(start) > log.length) {
            return false;
        }
        int sumAt = endOf(start) - Integer.BYTES;
        CRC32C sum = new CRC32C();
        sum.update(log, start, sumAt - start);
        return (int) sum.getValue() == ByteBuffer.wrap(log).getInt(sumAt);
    }

    /** Returns where an entry that begins at {@code start} says that it ends. */
    private int endOf(int start) {
        int length = 0;
        int read = 0;
        boolean more = true;
        while (more && read < MOST_LENGTH_BYTES && start + read < log.length) {
            length |= (log[start + read] & 0x7f) << (7 * read);
            more = log[start + read++] < 0;
        }
        return start + read + length + Integer.BYTES;
    }
}
