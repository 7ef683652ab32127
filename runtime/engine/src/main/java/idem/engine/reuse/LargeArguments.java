package idem.engine.reuse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Hashes large arguments block by block. Most of such an argument is usually a table that every task is given, and comparing a block
 * with an earlier argument's is several times faster than hashing it. The hash is the same either way. It is thread-safe.
 */
final class LargeArguments {
    static final int BLOCK_WORDS = 1 << 14;

    private static final int LEAST_BLOCKS = 4;
    private static final int MOST_SAMPLES = 4;

    /** An earlier argument, which nobody changes, with those of its blocks' hashes that have been needed. */
    private record Sample(int[] words, AtomicReferenceArray<byte @Nullable []> hashes) {
        boolean shares(int block, int[] other) {
            int from = block * BLOCK_WORDS;
            int to = from + BLOCK_WORDS;
            return to <= words.length && to <= other.length && Arrays.equals(words, from, to, other, from, to);
        }
    }

    private final long mostBytes;

    /** The latest is first. It is replaced, and never changed. */
    private volatile List<Sample> samples = List.of();

    /** Takes how much of the heap the earlier arguments may hold. */
    LargeArguments(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    static boolean isLarge(int words) {
        return words >= LEAST_BLOCKS * BLOCK_WORDS;
    }

    /** Says whether an argument seems to be mostly like an earlier one. If not, it is kept for the later ones. */
    @SuppressWarnings("ReferenceEquality") // An argument that is its own sample is like no other.
    boolean isFamiliar(int[] argument) {
        return sampleFor(argument).words != argument;
    }

    /** Returns the SHA-256 of the blocks' SHA-256s. */
    byte[] hashOf(int[] argument) {
        Sample sample = sampleFor(argument);
        var all = new Hashing();
        var one = new Hashing();
        for (int block = 0; block < Math.ceilDiv(argument.length, BLOCK_WORDS); block++) {
            boolean isShared = sample.shares(block, argument);
            byte[] hash = isShared ? sample.hashes.get(block) : null;
            if (hash == null) {
                int from = block * BLOCK_WORDS;
                hash = one.add(argument, from, from + Math.min(BLOCK_WORDS, argument.length - from))
                        .finish();
                if (isShared) {
                    sample.hashes.set(block, hash);
                }
            }
            all.add(hash);
        }
        return all.finish();
    }

    private Sample sampleFor(int[] argument) {
        int blocks = argument.length / BLOCK_WORDS;
        for (Sample sample : samples) {
            if (sample.shares(blocks / 2, argument) && sample.shares(blocks / 4, argument)) {
                return sample;
            }
        }
        var latest = new Sample(argument, new AtomicReferenceArray<>(blocks));
        keep(latest);
        return latest;
    }

    private synchronized void keep(Sample latest) {
        if (latest.words.length > mostBytes / Integer.BYTES) {
            return;
        }
        List<Sample> kept = new ArrayList<>(samples);
        kept.addFirst(latest);
        while (kept.size() > MOST_SAMPLES
                || kept.stream().mapToLong(sample -> sample.words.length).sum() * Integer.BYTES > mostBytes) {
            kept.removeLast();
        }
        samples = kept;
    }
}
