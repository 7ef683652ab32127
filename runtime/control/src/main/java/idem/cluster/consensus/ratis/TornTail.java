package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops an entry that was being written to the log when the power failed. It was never synced, so never confirmed. Ratis
 * would take the whole log for corrupt, and all the voters write the same entry at the same time.
 *
 * <p>A disk writes whole sectors, in any order, so a torn entry has a sector that is still zeros. All that follows it was not
 * synced either, and goes too. Should the zeros have replaced a confirmed entry, the replica is merely stale, and every replica that
 * reopens is suspected of that. Whole entries that go are kept in a file {@code cut_INDEX}, for a recovery. Any other damage is left for Ratis to find.
 */
public final class TornTail {
    static final String CUT = "cut_";

    private static final int SECTOR_BYTES = 512;

    private static final Logger LOG = LoggerFactory.getLogger(TornTail.class);

    private final byte[] log;
    private final SegmentBytes entries;

    private TornTail(byte[] log) {
        this.log = log;
        this.entries = new SegmentBytes(log);
    }

    static void dropFrom(Path openSegment) throws IOException {
        byte[] log = Files.readAllBytes(openSegment);
        int length = soundLength(log);
        if (length < log.length) {
            LOG.warn(
                    "{} has a half-written entry, so the {} bytes from there on are dropped; unless the power failed, check this disk",
                    openSegment,
                    new TornTail(log).endOfWriting(length) - length);
            keepBeside(openSegment, Arrays.copyOfRange(log, length, log.length));
            try (RandomAccessFile file = new RandomAccessFile(openSegment.toFile(), "rw")) {
                file.setLength(length);
            }
        }
    }

    private static void keepBeside(Path segment, byte[] cut) throws IOException {
        List<LogEntryProto> whole = new SegmentBytes(cut).wholeEntries();
        if (!whole.isEmpty()) {
            SealedFile.sync(
                    Files.write(segment.resolveSibling(CUT + whole.getFirst().getIndex()), cut));
            SealedFile.sync(segment.resolveSibling("."));
        }
    }

    /** Returns where an open segment's torn end begins, or its length if it has none. */
    public static int soundLength(byte[] openSegment) {
        TornTail tail = new TornTail(openSegment);
        int start = SegmentBytes.HEADER_BYTES;
        while (tail.entries.isWhole(start)) {
            start = tail.entries.endOf(start);
        }
        return tail.isTorn(start) ? start : openSegment.length;
    }

    /** A flipped bit in a length can make an entry seem to reach into the zeros, but then whole ones lie inside it. */
    private boolean isTorn(int start) {
        int written = endOfWriting(start);
        boolean cutShort = Math.ceilDiv(written, SECTOR_BYTES) * SECTOR_BYTES < entries.endOf(start)
                && IntStream.range(start, written).noneMatch(entries::isWhole);
        return written > start && (cutShort || hasHole(start, Math.min(written, entries.endOf(start)), written));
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
}
