package idem.engine.channels;

import java.util.Arrays;

/**
 * A stable sort that moves nothing, but says where each key belongs. It counts the keys into a few times as many buckets,
 * by their top bits. If the keys are dense, each bucket is one key and that is all. Otherwise each bucket is sorted by
 * comparison, which costs little if the keys are spread evenly and no more than {@code n log n} if they aren't.
 */
final class KeySort {
    private static final int SPARE_BUCKET_BITS = 1;

    private long[] keys = {};
    private long[] tags = {};
    private int[] places = {};
    private int[] ends = {};

    /** Returns the array in which the caller must put the keys. None may be negative. */
    long[] keys(int count) {
        if (keys.length < count) {
            keys = new long[count + count / 2];
            places = new int[keys.length];
        }
        return keys;
    }

    /** Returns an array that starts with each key's place in the sorted order, until the next call. */
    int[] places(int count, long greatest) {
        int indexBits = bitsOf(count);
        int shift = Math.max(0, bitsOf(greatest) - indexBits - SPARE_BUCKET_BITS);
        int buckets = (int) (greatest >> shift) + 1;
        if (ends.length < buckets) {
            ends = new int[buckets + buckets / 2];
        }
        Arrays.fill(ends, 0, buckets, 0);
        count(keys, count, shift, ends);
        toStarts(ends, buckets);
        deal(keys, count, shift, ends, places);
        if (shift > 0) {
            sortBuckets(count, buckets, shift, indexBits);
        }
        return places;
    }

    // Each loop has a small method of its own, which the JIT compiles sooner than it would the whole.

    private static void count(long[] keys, int count, int shift, int[] sizes) {
        for (int i = 0; i < count; i++) {
            sizes[(int) (keys[i] >> shift)]++;
        }
    }

    private static void toStarts(int[] sizes, int buckets) {
        for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
            int size = sizes[bucket];
            sizes[bucket] = start;
            start += size;
        }
    }

    private static void deal(long[] keys, int count, int shift, int[] next, int[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = next[(int) (keys[i] >> shift)]++;
        }
    }

    /** A tag is the bits of a key that its bucket doesn't show, and then its index. Together they are fewer than a key's. */
    private void sortBuckets(int count, int buckets, int shift, int indexBits) {
        if (tags.length < count) {
            tags = new long[keys.length];
        }
        for (int i = 0; i < count; i++) {
            tags[places[i]] = (keys[i] & ((1L << shift) - 1)) << indexBits | i;
        }
        for (int bucket = 0, start = 0; bucket < buckets; start = ends[bucket++]) {
            if (ends[bucket] - start > 1) {
                Arrays.sort(tags, start, ends[bucket]);
            }
        }
        for (int place = 0; place < count; place++) {
            places[(int) (tags[place] & ((1L << indexBits) - 1))] = place;
        }
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
