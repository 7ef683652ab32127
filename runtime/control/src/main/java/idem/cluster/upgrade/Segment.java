package idem.cluster.upgrade;

import idem.cluster.consensus.ratis.TornTail;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * One file of Ratis's log.
 *
 * <pre>
 * | "RaftLog1" | length (varint) | entry | CRC-32C of both (4) | length ... | zeros, written beforehand |
 * </pre>
 *
 * @param entries those that come before any damage
 */
record Segment(List<LogEntryProto> entries, boolean damaged) {
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    /** An entry with a wrong checksum, which no power cut would leave. */
    private static final byte[] DAMAGE = {1, 1, -1, -1, -1, -1};

    /** An entry that was being written to an open segment when the power failed is no damage. */
    static Segment read(Path file, boolean open) throws IOException {
        byte[] all = Files.readAllBytes(file);
        byte[] log = open ? Arrays.copyOf(all, TornTail.soundLength(all)) : all;
        int at = Arrays.mismatch(log, HEADER) < 0 ? HEADER.length : Arrays.mismatch(log, HEADER);
        List<LogEntryProto> entries = new ArrayList<>();
        try {
            while (at >= HEADER.length && at < log.length && log[at] != 0) {
                ByteSource in = new ByteSource(log).seek(at);
                byte[] entry = in.bytes();
                int end = in.position();
                if (Integer.reverseBytes(in.getInt()) != Draft.checksum(log, at, end - at)) {
                    break;
                }
                entries.add(LogEntryProto.parseFrom(entry));
                at = in.position();
            }
        } catch (MalformedException _) {
            return new Segment(entries, true);
        }
        return new Segment(entries, IntStream.range(at, log.length).anyMatch(rest -> log[rest] != 0));
    }

    byte[] encode() {
        var out = new ByteArrayOutputStream();
        out.writeBytes(HEADER);
        for (LogEntryProto entry : entries) {
            ByteSink sink = new ByteSink();
            sink.putBytes(entry.toByteArray());
            byte[] framed = sink.toArray();
            out.writeBytes(framed);
            out.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(Draft.checksum(framed, 0, framed.length))
                    .array());
        }
        if (damaged) {
            out.writeBytes(DAMAGE);
        }
        return out.toByteArray();
    }
}
