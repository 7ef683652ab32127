package idem.engine.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable set of longs that takes eight bytes for each. They are in sorted arrays, each far shorter than the one before,
 * so that adding takes logarithmic time on average, and versions share their larger arrays.
 */
public final class Fingerprints {
    public static final Fingerprints NONE = new Fingerprints(List.of());

    private static final int GROWTH = 8;
    private static final int FIRST_STEP = 64;

    private final List<long[]> levels;

    private Fingerprints(List<long[]> levels) {
        this.levels = levels;
    }

    /** Returns the first 64 bits of a text's SHA-256. */
    public static long of(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    public int size() {
        return levels.stream().mapToInt(level -> level.length).sum();
    }

    public boolean contain(long value) {
        for (long[] level : levels) {
            int place = placeOf(value, level);
            if (place < level.length && level[place] == value) {
                return true;
            }
        }
        return false;
    }

    public Fingerprints plus(LongStream more) {
        long[] sorted = more.filter(value -> !contain(value)).toArray();
        Arrays.sort(sorted);
        // A stream's own distinct() would box them all.
        long[] last = IntStream.range(0, sorted.length)
                .filter(at -> at == 0 || sorted[at] != sorted[at - 1])
                .mapToLong(at -> sorted[at])
                .toArray();
        if (last.length == 0) {
            return this;
        }
        List<long[]> next = new ArrayList<>(levels);
        while (!next.isEmpty() && next.getLast().length / GROWTH < last.length) {
            last = merged(next.removeLast(), last);
        }
        next.add(last);
        return new Fingerprints(next);
    }

    /** Takes a pass over all. */
    public Fingerprints minus(Fingerprints others) {
        return NONE.plus(levels.stream().flatMapToLong(Arrays::stream).filter(value -> !others.contain(value)));
    }

    /** Lists those from {@code least} to {@code greatest}, in no order. */
    List<Long> between(long least, long greatest) {
        List<Long> found = new ArrayList<>(0);
        for (long[] level : levels) {
            for (int at = placeOf(least, level); at < level.length && level[at] <= greatest; at++) {
                found.add(level[at]);
            }
        }
        return found;
    }

    /** Finds the first that is no less than a value. Hashes are spread evenly, so it looks near where that should be, and misses the cache less. */
    private static int placeOf(long value, long[] level) {
        int guess = (int) Math.unsignedMultiplyHigh(value - Long.MIN_VALUE, level.length);
        int from = guess;
        int to = guess;
        for (long step = FIRST_STEP; from > 0 && level[from - 1] >= value; step *= 2) {
            to = from;
            from = (int) Math.max(0, from - step);
        }
        for (long step = FIRST_STEP; to < level.length && level[to] < value; step *= 2) {
            from = to;
            to = (int) Math.min(level.length, to + step);
        }
        int found = Arrays.binarySearch(level, from, to, value);
        return found < 0 ? -found - 1 : found;
    }

    private static long[] merged(long[] one, long[] other) {
        long[] both = new long[one.length + other.length];
        for (int i = 0, j = 0; i + j < both.length; ) {
            both[i + j] = j == other.length || (i < one.length && one[i] < other[j]) ? one[i++] : other[j++];
        }
        return both;
    }
}
