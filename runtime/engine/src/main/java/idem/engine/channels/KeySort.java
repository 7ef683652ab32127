package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import java.util.Arrays;

/**
 * A stable sort of requests that moves none of them, but fills an index: for each in order of key, where its row starts, and
 * its sender. It counts the keys into a few times as many buckets, by their top bits. If the keys are dense, each bucket is
 * one key and that is all. Otherwise each bucket is sorted by comparison, which costs little if the keys are spread evenly
 * and no more than {@code n log n} if they aren't.
 *
 * <p>Each loop has a small method of its own, which the JIT compiles sooner than it would the whole.
 */
final class KeySort {
    static final int ENTRY_WORDS = 2;

    private static final int SPARE_BUCKET_BITS = 1;
    private static final int MOST_INSERTED = 24;

    private final BlockPool buffers;
    private final Rows rows;
    private final int[] index;
    private final int start;
    private final int shift;
    private final int buckets;

    /** By bucket: where its next entry goes in the index. */
    private final int[] next;

    /** So many requests of {@code stride} words, each starting with a key from {@code least} to {@code greatest}. */
    record Rows(int[] words, int count, int stride, boolean longKey, long least, long greatest) {}

    /** Counts the keys. The index will be written from {@code start} on, once every row has been {@link #deal}t. */
    KeySort(Rows rows, int[] index, int start, BlockPool buffers) {
        this.rows = rows;
        this.index = index;
        this.start = start;
        this.buffers = buffers;
        long range = rows.greatest - rows.least;
        shift = Math.max(0, bitsOf(range) - bitsOf(rows.count) - SPARE_BUCKET_BITS);
        buckets = (int) (range >> shift) + 1;
        next = buffers.take(buckets);
        Arrays.fill(next, 0, buckets, 0);
        count();
        toStarts();
    }

    /** Enters one sender's rows, which lie between two places in their array. Senders must come in the order of ties. */
    void deal(int from, int to, int sender) {
        int[] places = next;
        int[] entries = index;
        for (int row = from, stride = rows.stride; row < to; row += stride) {
            int bucket = (int) (keyAt(row) >> shift);
            int place = places[bucket];
            places[bucket] = place + ENTRY_WORDS;
            entries[place] = row;
            entries[place + 1] = sender;
        }
    }

    void finish() {
        for (int bucket = 0, from = start; shift > 0 && bucket < buckets; from = next[bucket++]) {
            if (next[bucket] - from > MOST_INSERTED * ENTRY_WORDS) {
                sortByTags(from, next[bucket]);
            } else {
                sortByInsertion(from, next[bucket]);
            }
        }
        buffers.give(next);
    }

    private long keyAt(int row) {
        return Entry.keyAt(rows.words, row, rows.longKey) - rows.least;
    }

    private void count() {
        int[] sizes = next;
        for (int row = 0, stride = rows.stride, end = rows.count * stride; row < end; row += stride) {
            sizes[(int) (keyAt(row) >> shift)] += ENTRY_WORDS;
        }
    }

    private void toStarts() {
        int[] sizes = next;
        for (int bucket = 0, place = start; bucket < buckets; bucket++) {
            int size = sizes[bucket];
            sizes[bucket] = place;
            place += size;
        }
    }

    private void sortByInsertion(int from, int to) {
        for (int entry = from + ENTRY_WORDS; entry < to; entry += ENTRY_WORDS) {
            int row = index[entry];
            int sender = index[entry + 1];
            long key = keyAt(row);
            int place = entry;
            for (; place > from && keyAt(index[place - ENTRY_WORDS]) > key; place -= ENTRY_WORDS) {
                index[place] = index[place - ENTRY_WORDS];
                index[place + 1] = index[place - ENTRY_WORDS + 1];
            }
            index[place] = row;
            index[place + 1] = sender;
        }
    }

    /** A tag is the bits of a key that its bucket doesn't show, and then its place. Together they are fewer than a key's. */
    private void sortByTags(int from, int to) {
        int placeBits = bitsOf(rows.count);
        int[] dealt = Arrays.copyOfRange(index, from, to);
        long[] tags = new long[dealt.length / ENTRY_WORDS];
        Arrays.setAll(tags, i -> (keyAt(dealt[i * ENTRY_WORDS]) & ((1L << shift) - 1)) << placeBits | i);
        Arrays.sort(tags);
        for (int i = 0; i < tags.length; i++) {
            int entry = (int) (tags[i] & ((1L << placeBits) - 1));
            System.arraycopy(dealt, entry * ENTRY_WORDS, index, from + i * ENTRY_WORDS, ENTRY_WORDS);
        }
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
