package idem.cluster.consensus.ratis;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A file of Ratis's log, or the end of one, which may be damaged anywhere.
 *
 * <pre>
 * | header (8) | length (varint) | entry | CRC-32C of both (4) | length ... | zeros, written beforehand |
 * </pre>
 */
final class SegmentBytes {
    static final int HEADER_BYTES = 8;

    private static final int MOST_LENGTH_BYTES = 4;

    /** Every entry begins with this, which announces its term. */
    private static final byte FIRST_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

    private final byte[] log;

    SegmentBytes(byte[] log) {
        this.log = log;
    }

    /** Lists the entries that have their checksums, on both sides of any damage. */
    List<LogEntryProto> wholeEntries() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (int at = 0; at < log.length; ) {
            int content = contentOf(at);
            if (content < log.length && log[content] == FIRST_TAG && isWhole(at)) {
                entries.add(LogEntryProto.parseDelimitedFrom(new ByteArrayInputStream(log, at, endOf(at) - at)));
                at = endOf(at);
            } else {
                at++;
            }
        }
        return entries;
    }

    boolean isWhole(int start) {
        if (start >= log.length || log[start] == 0 || endOf(start) > log.length) {
            return false;
        }
        int sumAt = endOf(start) - Integer.BYTES;
        CRC32C sum = new CRC32C();
        sum.update(log, start, sumAt - start);
        return (int) sum.getValue() == ByteBuffer.wrap(log).getInt(sumAt);
    }

    /** Returns where an entry that begins at {@code start} says that it ends. */
    int endOf(int start) {
        int content = contentOf(start);
        int length = 0;
        for (int at = start; at < content; at++) {
            length |= (log[at] & 0x7f) << (7 * (at - start));
        }
        return content + length + Integer.BYTES;
    }

    private int contentOf(int start) {
        int at = start;
        boolean more = true;
        while (more && at - start < MOST_LENGTH_BYTES && at < log.length) {
            more = log[at++] < 0;
        }
        return at;
    }
}
