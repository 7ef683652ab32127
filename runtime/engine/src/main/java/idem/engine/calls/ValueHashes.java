package idem.engine.calls;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/** Hashes the words of futures' values. A node's shards share one array for a large value, so it hashes that once. It is thread-safe. */
public final class ValueHashes {
    /** Fewer words are as quickly hashed as looked up. */
    private static final int LEAST_WORDS = 1024;

    @SuppressWarnings("ArrayAsKeyOfSetOrMap") // It is the array's identity that counts.
    private final Map<int[], Hash> byArray = Collections.synchronizedMap(new WeakHashMap<>());

    /** Shards get a value at the same moment, so the others wait for the one that hashes it. */
    private static final class Hash {
        private boolean known;
        private long value;

        synchronized long of(int[] words) {
            if (!known) {
                value = fold(words);
                known = true;
            }
            return value;
        }
    }

    /** The words must never change. */
    public long of(int[] words) {
        return words.length < LEAST_WORDS
                ? fold(words)
                : byArray.computeIfAbsent(words, _ -> new Hash()).of(words);
    }

    private static long fold(int[] words) {
        return Fold.words(words.length, words, 0, words.length);
    }
}
