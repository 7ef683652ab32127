package idem.engine.channels;

import idem.engine.calls.Words;
import idem.verifier.program.ObjectIds;
import java.util.stream.LongStream;

/**
 * The running hash of a channel: the sum of each word times an odd weight that depends on its position. So it is the sum
 * over the stream's parts however that is cut, a change to one word always shows, and the JIT can use vector instructions.
 * A run's method and future take no position, and count by being added to each word of its payload.
 */
final class StreamHash {
    private static final int BLOCK_WORDS = 512;
    private static final long[] WEIGHTS =
            LongStream.range(0, BLOCK_WORDS).map(StreamHash::weight).toArray();

    private static final long[] WEIGHTS_BEFORE = new long[BLOCK_WORDS + 1];

    static {
        for (int i = 0; i < BLOCK_WORDS; i++) {
            WEIGHTS_BEFORE[i + 1] = WEIGHTS_BEFORE[i] + WEIGHTS[i];
        }
    }

    private StreamHash() {}

    /** Hashes the first so many {@code positions} of the entries from index {@code first} on, which start at {@code position}. */
    static long of(int[] words, int first, int positions, long position) {
        long sum = 0;
        for (int entry = first, done = 0; done < positions; ) {
            int header = words[entry];
            int from = entry + Entry.framing(header);
            long salt = Entry.isRun(header) ? saltOf(words, entry) : 0;
            do {
                entry = Entry.end(words, entry);
            } while (!Entry.isRun(header) && entry - from < positions - done && !Entry.isRun(words[entry]));
            int count = Math.min(entry - from, positions - done);
            sum += ofSpan(words, from, count, position + done, salt);
            done += count;
        }
        return sum;
    }

    /** As {@link #of}, for the entry of one mark. */
    static long ofMark(long key, long position) {
        return ofWord(Entry.MARK_HEADER, position)
                + ofWord((int) key, position + 1)
                + ofWord((int) (key >>> Integer.SIZE), position + 2);
    }

    private static long ofWord(int word, long position) {
        return word * WEIGHTS[(int) (position % BLOCK_WORDS)] * weight(~(position / BLOCK_WORDS));
    }

    private static long saltOf(int[] words, int run) {
        long future = Entry.carriesFuture(words[run]) ? Words.getLong(words, run + 2) : 0;
        return ObjectIds.mix(ObjectIds.mix(future) + words[run]);
    }

    private static long ofSpan(int[] words, int from, int count, long position, long salt) {
        long sum = 0;
        for (int at = 0; at < count; ) {
            int offset = (int) ((position + at) % BLOCK_WORDS);
            int length = Math.min(count - at, BLOCK_WORDS - offset);
            sum += weigh(words, from + at, offset, length, salt) * weight(~((position + at) / BLOCK_WORDS));
            at += length;
        }
        return sum;
    }

    private static long weigh(int[] words, int from, int offset, int length, long salt) {
        long sum = salt * (WEIGHTS_BEFORE[offset + length] - WEIGHTS_BEFORE[offset]);
        for (int i = 0; i < length; i++) {
            sum += words[from + i] * WEIGHTS[offset + i];
        }
        return sum;
    }

    private static long weight(long index) {
        return ObjectIds.mix(index) | 1;
    }
}
