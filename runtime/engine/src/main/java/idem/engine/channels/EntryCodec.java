package idem.engine.channels;

import idem.engine.wire.ByteSource;
import idem.engine.wire.ByteWriter;
import idem.engine.wire.Columns;

/**
 * Packs entries for the network or a disk, where a byte costs far more than here. The requests of a run are much alike, as
 * are entries that follow each other with one code and length. So they are taken for the rows of a table, and each column
 * is stored as its differences from row to row.
 *
 * <pre>
 * entries = (count, that many words as they are, table)*     a table's first row is the end of those words
 * table   = 0 | rows, stride, block*
 * block   = up to 128 rows, as Columns writes them
 * </pre>
 */
public final class EntryCodec {
    private static final int LEAST_ROWS = 8;
    private static final int MOST_STRIDE = 32;

    /** So many rows stay in the cache while all their columns are read. */
    private static final int BLOCK_ROWS = 128;

    private EntryCodec() {}

    /** Packs the whole entries between two indexes. */
    static void pack(int[] words, int from, int to, ByteWriter out) {
        int packed = from;
        for (int entry = from, end; entry < to; entry = end) {
            int header = words[entry];
            end = Entry.end(words, entry);
            int first = entry + Entry.framing(header);
            int stride = Entry.isRun(header) ? Entry.stride(header) : end - entry;
            while (!Entry.isRun(header) && end < to && words[end] == header && Entry.end(words, end) == end + stride) {
                end += stride;
            }
            if (stride <= MOST_STRIDE && end - first >= LEAST_ROWS * stride) {
                putPlain(words, packed, first + stride, out);
                putTable(words, first + stride, (end - first) / stride - 1, stride, out);
                packed = end;
            }
        }
        copy(words, packed, to, out);
    }

    /** Writes words in the same form, but quickly and no smaller. */
    static void copy(int[] words, int from, int to, ByteWriter out) {
        if (from < to) {
            putPlain(words, from, to, out);
            out.putUnsigned(0);
        }
    }

    /** Fills an array from {@code from} up to {@code to}. */
    public static void unpack(ByteSource in, int[] words, int from, int to) {
        for (int at = from; at < to; ) {
            int plain = in.below(to - at + 1);
            in.getWords(words, at, at + plain);
            at += plain;
            int rows = in.below(to - at + 1);
            int stride = rows == 0 ? 0 : in.below(MOST_STRIDE + 1);
            for (int row = 0; row < rows; row += BLOCK_ROWS) {
                Columns.read(in, words, at + row * stride, Math.min(BLOCK_ROWS, rows - row), stride);
            }
            at += rows * stride;
        }
    }

    /** Counts the requests in so many packed words, without unpacking them. Every kind of entry starts among plain words. */
    static long countRequests(ByteSource in, int count) {
        long requests = 0;
        int header = 0;
        for (int at = 0, entry = 0; at < count; ) {
            int plainEnd = at + in.below(count - at + 1);
            int start = in.position();
            while (entry < plainEnd) {
                header = in.seek(start + Integer.BYTES * (entry - at)).getInt();
                int length = Entry.hasLengthWord(header) ? 2 + in.getInt() : 1 + (header >>> 16);
                requests += Entry.requestsIn(header, length);
                entry += length;
            }
            int rows = in.seek(start + Integer.BYTES * (plainEnd - at)).below(count - plainEnd + 1);
            int stride = rows == 0 ? 0 : in.below(MOST_STRIDE + 1);
            for (int row = 0; row < rows; row += BLOCK_ROWS) {
                Columns.skip(in, Math.min(BLOCK_ROWS, rows - row), stride);
            }
            at = plainEnd + rows * stride;
            if (entry < at) {
                // The table is not the rest of a run, so each row is an entry like the last.
                requests += (long) rows * Entry.requestsIn(header, stride);
                entry = at;
            }
        }
        return requests;
    }

    private static void putPlain(int[] words, int from, int to, ByteWriter out) {
        out.putUnsigned(to - from);
        out.putWords(words, from, to);
    }

    private static void putTable(int[] words, int from, int rows, int stride, ByteWriter out) {
        out.putUnsigned(rows);
        out.putUnsigned(stride);
        for (int row = 0; row < rows; row += BLOCK_ROWS) {
            Columns.write(words, from + row * stride, Math.min(BLOCK_ROWS, rows - row), stride, out);
        }
    }
}
