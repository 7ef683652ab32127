package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A stable sort of requests. It counts the keys into a few times as many buckets, by their top bits, and copies each request to its
 * bucket's place among the <em>rows</em>. It also fills an index: for each request in order of key, where its row starts, and its
 * sender. If the keys are dense, each bucket is one key and that is all. Otherwise each bucket's part of the index is sorted by
 * comparison, which costs little if the keys are spread evenly and no more than {@code n log n} if they aren't.
 *
 * <p>Many requests are shared among threads. Each takes a <em>part</em> of the spans, and has places of its own in every bucket, so the
 * order is the same for any number of threads.
 *
 * <p>Each loop has a small method of its own, which the JIT compiles sooner than it would the whole.
 */
final class KeySort {
    static final int ENTRY_WORDS = 2;

    /** So many take about a millisecond, which repays waking a thread. */
    static final int LEAST_REQUESTS_PER_PART = 1 << 16;

    private static final int SPARE_BUCKET_BITS = 1;
    private static final int MOST_INSERTED = 24;

    private final RequestSpans spans;
    private final int stride;
    private final boolean longKey;
    private final long leastKey;
    private final int[] rows;
    private final int[] index;
    private final int start;
    private final int shift;
    private final int buckets;

    /** By part and then by bucket: how many requests come before its next one. */
    private final int[][] places;

    /** Requests of {@code stride} words, each starting with a key from {@code least} to {@code greatest}. */
    record Keys(int stride, boolean longKey, long least, long greatest) {}

    /** Prepares to fill {@code rows}, and {@code index} from {@code start} on. */
    KeySort(RequestSpans spans, Keys keys, int[] rows, int[] index, int start, int threads) {
        this.spans = spans;
        this.rows = rows;
        this.index = index;
        this.start = start;
        stride = keys.stride;
        longKey = keys.longKey;
        leastKey = keys.least;
        int requests = spans.words() / stride;
        places = new int[Math.clamp(requests / LEAST_REQUESTS_PER_PART, 1, threads)][];
        long range = keys.greatest - keys.least;
        int mostShift = Long.SIZE - 1 - bitsOf(requests);
        shift = Math.clamp(bitsOf(range) - bitsOf(requests / places.length) - SPARE_BUCKET_BITS, 0, mostShift);
        buckets = (int) (range >> shift) + 1;
    }

    void run(BlockPool pool) {
        for (int part = 0; part < places.length; part++) {
            places[part] = pool.take(buckets);
        }
        forEachPart(this::count);
        sizesToPlaces();
        forEachPart(this::deal);
        if (shift > 0) {
            forEachPart(this::sortBuckets);
        }
        for (int[] spent : places) {
            pool.give(spent);
        }
    }

    private void forEachPart(IntConsumer work) {
        if (places.length == 1) {
            work.accept(0);
        } else {
            IntStream.range(0, places.length).parallel().forEach(work);
        }
    }

    private int firstSpanOf(int part) {
        return spans.firstAfter((int) ((long) spans.words() * part / places.length));
    }

    private long keyAt(int[] words, int request) {
        return Entry.keyAt(words, request, longKey) - leastKey;
    }

    private void count(int part) {
        Arrays.fill(places[part], 0, buckets, 0);
        for (int span = firstSpanOf(part), end = firstSpanOf(part + 1); span < end; span++) {
            count(spans.array(span), spans.from(span), spans.to(span), places[part]);
        }
    }

    private void count(int[] words, int from, int to, int[] sizes) {
        for (int request = from; request < to; request += stride) {
            sizes[(int) (keyAt(words, request) >> shift)]++;
        }
    }

    private void sizesToPlaces() {
        for (int bucket = 0, place = 0; bucket < buckets; bucket++) {
            for (int[] sizes : places) {
                int size = sizes[bucket];
                sizes[bucket] = place;
                place += size;
            }
        }
    }

    private void deal(int part) {
        for (int span = firstSpanOf(part), end = firstSpanOf(part + 1); span < end; span++) {
            deal(spans.array(span), spans.from(span), spans.to(span), spans.sender(span), places[part]);
        }
    }

    private void deal(int[] words, int from, int to, int sender, int[] next) {
        for (int request = from; request < to; request += stride) {
            int place = next[(int) (keyAt(words, request) >> shift)]++;
            int entry = start + place * ENTRY_WORDS;
            index[entry] = place * stride;
            index[entry + 1] = sender;
            System.arraycopy(words, request, rows, place * stride, stride);
        }
    }

    /** Sorts a share of the buckets, each of which ends where the last part's requests do. */
    private void sortBuckets(int part) {
        int[] ends = places[places.length - 1];
        int first = (int) ((long) buckets * part / places.length);
        int last = (int) ((long) buckets * (part + 1) / places.length);
        for (int bucket = first, from = first == 0 ? 0 : ends[first - 1]; bucket < last; from = ends[bucket++]) {
            if (ends[bucket] - from > MOST_INSERTED) {
                sortByTags(start + from * ENTRY_WORDS, start + ends[bucket] * ENTRY_WORDS);
            } else {
                sortByInsertion(start + from * ENTRY_WORDS, start + ends[bucket] * ENTRY_WORDS);
            }
        }
    }

    private void sortByInsertion(int from, int to) {
        for (int entry = from + ENTRY_WORDS; entry < to; entry += ENTRY_WORDS) {
            int row = index[entry];
            int sender = index[entry + 1];
            long key = keyAt(rows, row);
            int place = entry;
            for (; place > from && keyAt(rows, index[place - ENTRY_WORDS]) > key; place -= ENTRY_WORDS) {
                index[place] = index[place - ENTRY_WORDS];
                index[place + 1] = index[place - ENTRY_WORDS + 1];
            }
            index[place] = row;
            index[place + 1] = sender;
        }
    }

    /** A tag is the bits of a key that its bucket doesn't show, and then its place. The shift is small enough for both to fit. */
    private void sortByTags(int from, int to) {
        int placeBits = bitsOf(spans.words() / stride);
        int[] dealt = Arrays.copyOfRange(index, from, to);
        long[] tags = new long[dealt.length / ENTRY_WORDS];
        Arrays.setAll(tags, i -> (keyAt(rows, dealt[i * ENTRY_WORDS]) & ((1L << shift) - 1)) << placeBits | i);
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
