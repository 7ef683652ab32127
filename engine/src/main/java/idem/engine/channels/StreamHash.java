package idem.engine.channels;

import idem.verifier.program.ObjectIds;
import java.util.stream.LongStream;

/**
 * The running hash of a channel: the sum of each word times an odd weight that depends on its position. So it is the sum
 * over the stream's parts however that is cut, a change to one word always shows, and the JIT can use vector instructions.
 */
final class StreamHash {
    private static final int BLOCK_WORDS = 512;
    private static final long[] WEIGHTS =
            LongStream.range(0, BLOCK_WORDS).map(StreamHash::weight).toArray();

    private StreamHash() {}

    /** Hashes the first {@code count} words of an array, which start at {@code position} in their stream. */
    static long of(int[] words, int count, long position) {
        long sum = 0;
        for (int at = 0; at < count; ) {
            int offset = (int) ((position + at) % BLOCK_WORDS);
            int length = Math.min(count - at, BLOCK_WORDS - offset);
            sum += weigh(words, at, offset, length) * weight(~((position + at) / BLOCK_WORDS));
            at += length;
        }
        return sum;
    }

    private static long weigh(int[] words, int from, int offset, int length) {
        long sum = 0;
        for (int i = 0; i < length; i++) {
            sum += words[from + i] * WEIGHTS[offset + i];
        }
        return sum;
    }

    private static long weight(long index) {
        return ObjectIds.mix(index) | 1;
    }
}
