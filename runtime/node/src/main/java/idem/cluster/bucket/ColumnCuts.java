package idem.cluster.bucket;

import idem.api.spi.TableCodecs;
import idem.engine.ports.ChunkedBlob;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Says where to cut a Parquet object, so that a reader of one column fetches little else, and a wiring only the footer. */
final class ColumnCuts {
    /** A smaller column costs less than the request and the place in the plan that it would take by itself. */
    private static final int LEAST_BYTES = 256 << 10;

    private static final int MOST_FOOTER_BYTES = 16 << 20;
    private static final byte[] MAGIC = {'P', 'A', 'R', '1'};
    private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length;

    interface Bytes {
        byte[] read(long start, int length) throws IOException;
    }

    private ColumnCuts() {}

    /** Returns the end of each chunk, or nothing if the object is small, or no Parquet file. Any cuts give the same bytes, so its footer may lie. */
    static long[] endsIn(long size, Bytes object) throws IOException {
        byte[] tail = size < 2 * LEAST_BYTES ? new byte[TAIL_BYTES] : object.read(size - TAIL_BYTES, TAIL_BYTES);
        int footerBytes = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
        long footerStart = size - TAIL_BYTES - footerBytes;
        if (!Arrays.equals(tail, Integer.BYTES, TAIL_BYTES, MAGIC, 0, MAGIC.length)
                || footerBytes <= 0
                || footerBytes > MOST_FOOTER_BYTES
                || footerStart <= 0) {
            return new long[0];
        }
        long[] edges = LongStream.concat(
                        Arrays.stream(TableCodecs.get().chunkStarts(object.read(footerStart, footerBytes)))
                                .filter(start -> start > MAGIC.length && start < footerStart),
                        LongStream.of(footerStart, size))
                .sorted()
                .distinct()
                .toArray();
        LongStream.Builder ends = LongStream.builder();
        long end = 0;
        for (int at = 0; at < edges.length; at++) {
            long edge = edges[at];
            if (edge >= footerStart || edge - end >= LEAST_BYTES || edges[at + 1] - edge >= LEAST_BYTES) {
                while (end < edge) {
                    end = Math.min(edge, end + ChunkedBlob.CHUNK_BYTES);
                    ends.add(end);
                }
            }
        }
        return ends.build().toArray();
    }
}
