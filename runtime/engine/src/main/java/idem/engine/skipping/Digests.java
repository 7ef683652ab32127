package idem.engine.skipping;

import idem.engine.reuse.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Makes the SHA-256s that stand for long requests on a tape of {@link Tape#DIGESTS}. A sender with many receivers mostly sends them all the
 * same words, and comparing those with a recent request's is many times faster than hashing them. It is thread-safe.
 */
public final class Digests {
    static final int WORDS = 8;

    /** A shorter request is on the tape as it is. */
    static final int LEAST_DIGESTED_WORDS = 32;

    private static final int PLACES = 1 << 13;
    private static final int WORDS_SAMPLED = 8;

    private record Known(int[] words, int[] digest) {}

    private final long mostBytes;
    private volatile AtomicReferenceArray<@Nullable Known> recent = new AtomicReferenceArray<>(0);
    private long keptBytes;

    /** Takes how much of the heap the recent requests may hold. */
    public Digests(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Returns null unless it has lately been given equal words. */
    int @Nullable [] known(int[] words, int from, int to) {
        AtomicReferenceArray<@Nullable Known> table = recent;
        Known known = table.length() == 0 ? null : table.get(placeOf(words, from, to));
        return known != null && Arrays.equals(known.words, 0, known.words.length, words, from, to)
                ? known.digest
                : null;
    }

    int[] of(int[] words, int from, int to) {
        int[] digest = known(words, from, to);
        if (digest == null) {
            digest = new int[WORDS];
            ByteBuffer.wrap(new Hashing().add(words, from, to).finish())
                    .asIntBuffer()
                    .get(digest);
            if ((long) Integer.BYTES * (to - from) <= mostBytes) {
                keep(new Known(Arrays.copyOfRange(words, from, to), digest));
            }
        }
        return digest;
    }

    private synchronized void keep(Known latest) {
        long bytes = (long) Integer.BYTES * latest.words.length;
        if (recent.length() == 0 || keptBytes + bytes > mostBytes) {
            recent = new AtomicReferenceArray<>(PLACES);
            keptBytes = 0;
        }
        Known replaced = recent.getAndSet(placeOf(latest.words, 0, latest.words.length), latest);
        keptBytes += bytes - (replaced == null ? 0 : (long) Integer.BYTES * replaced.words.length);
    }

    private static int placeOf(int[] words, int from, int to) {
        long hash = (long) to - from;
        for (int at = to - 1; at >= from; at -= 1 + (to - from) / WORDS_SAMPLED) {
            hash = (hash + words[at]) * 0x9E3779B97F4A7C15L;
        }
        return (int) Math.unsignedMultiplyHigh(hash, PLACES);
    }
}
