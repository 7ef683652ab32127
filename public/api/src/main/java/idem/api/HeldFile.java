package idem.api;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A file, or some ranges of one, in memory.
 *
 * @param starts where each piece begins in the file, ascending
 */
record HeldFile(String name, long size, long[] starts, byte[][] pieces) implements InputFile {
    @Override
    public void read(long position, byte[] into, int offset, int length) {
        int found = Arrays.binarySearch(starts, position);
        for (int piece = found >= 0 ? found : -found - 2, done = 0; done < length; piece++) {
            long skipped = piece >= 0 && piece < starts.length ? position + done - starts[piece] : -1;
            if (skipped < 0 || skipped >= pieces[piece].length) {
                throw new IllegalArgumentException(name + ": byte " + (position + done)
                        + (position + done < size ? " was left out by only(), for another split" : " is past the end"));
            }
            int count = (int) Math.min(length - done, pieces[piece].length - skipped);
            System.arraycopy(pieces[piece], (int) skipped, into, offset + done, count);
            done += count;
        }
    }

    @Override
    public InputFile only(Split split) {
        long[] ranges = switch (split) {
            case CsvSplit csv -> new long[] {csv.start(), csv.end()};
            case ParquetSplit parquet ->
                parquet.groups().stream()
                        .flatMap(group -> group.chunks().stream())
                        .flatMapToLong(chunk -> LongStream.of(chunk.start(), chunk.end()))
                        .toArray();
        };
        Pieces kept = new Pieces();
        for (int range = 0; range < ranges.length; range += 2) {
            for (long at = ranges[range]; at < ranges[range + 1]; at += Pieces.PIECE_BYTES) {
                byte[] piece = new byte[(int) Math.min(Pieces.PIECE_BYTES, ranges[range + 1] - at)];
                read(at, piece, 0, piece.length);
                kept.add(at, piece);
            }
        }
        return kept.toFile(name, size);
    }

    /** Collects the pieces of a file, in any order. */
    static final class Pieces {
        /** Small enough for the garbage collector to move like any other object. */
        static final int PIECE_BYTES = 1 << 18;

        private final SortedMap<Long, byte[]> byStart = new TreeMap<>();

        void add(long start, byte[] piece) {
            byStart.put(start, piece);
        }

        InputFile toFile(String name, long size) {
            long[] starts = byStart.keySet().stream().mapToLong(Long::longValue).toArray();
            return new HeldFile(name, size, starts, byStart.values().toArray(byte[][]::new));
        }
    }
}
