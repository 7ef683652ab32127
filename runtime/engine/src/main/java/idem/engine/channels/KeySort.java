package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A stable sort of requests. It copies them end to end, as <em>rows</em>, and fills an index: for each in order of key, where its row
 * starts, and its sender. It counts the keys into a few times as many buckets, by their top bits. If the keys are dense, each bucket
 * is one key and that is all. Otherwise each bucket is sorted by comparison, which costs little if the keys are spread evenly and no
 * more than {@code n log n} if they aren't.
 *
 * <p>If the requests are too many for the cache, the sort is <em>large</em>. It then copies each straight to its bucket, so that they are
 * served as they lie, and it shares that work among threads. Each takes a <em>part</em> of the spans, and has places of its own in every
 * bucket, so the order is the same for any number of threads. See journal/wide-merges.md.
 *
 * <p>Each loop has a small method of its own, which the JIT compiles sooner than it would the whole.
 */
final class KeySort {
    static final int ENTRY_WORDS = 2;

    /** Fewer rows are served from the cache, in any order. */
    static final int LEAST_LARGE_WORDS = 2 << 20;

    /** So many take a millisecond or two, which repays waking a thread. */
    private static final int LEAST_PART_WORDS = 256 << 10;

    private static final int SPARE_BUCKET_BITS = 1;
    private static final int MOST_INSERTED = 24;

    private final RequestSpans spans;
    private final int requests;
    private final int stride;
    private final boolean longKey;
    private final long leastKey;
    private final int[] index;
    private final int start;
    private final boolean large;
    private final int shift;
    private final int buckets;

    /** By part and then by bucket: how many requests come before its next one. */
    private final int[][] places;

    private int[] rows = BlockPool.NONE;

    /** Requests of {@code stride} words, each starting with a key from {@code least} to {@code greatest}. */
    record Keys(int stride, boolean longKey, long least, long greatest) {}

    /** Prepares to fill {@code index} from {@code start} on. */
    KeySort(RequestSpans spans, Keys keys, int[] index, int start, int threads) {
        this.spans = spans;
        this.index = index;
        this.start = start;
        stride = keys.stride;
        longKey = keys.longKey;
        leastKey = keys.least;
        requests = spans.words() / stride;
        large = spans.words() >= LEAST_LARGE_WORDS;
        places = new int[large ? Math.min(spans.words() / LEAST_PART_WORDS, threads) : 1][];
        long range = keys.greatest - keys.least;
        int mostShift = Long.SIZE - 1 - bitsOf(requests);
        shift = Math.clamp(bitsOf(range) - bitsOf(requests / places.length) - SPARE_BUCKET_BITS, 0, mostShift);
        buckets = (int) (range >> shift) + 1;
    }

    /** Returns the rows, in an array of the pool's. */
    int[] run(BlockPool pool) {
        rows = pool.take(spans.words());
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
        return rows;
    }

    private void forEachPart(IntConsumer work) {
        if (places.length == 1) {
            work.accept(0);
        } else {
            IntStream.range(0, places.length).parallel().forEach(work);
        }
    }

    /** Returns how much of a total goes to the parts before this one. */
    private int shareOf(int total, int part) {
        return (int) ((long) total * part / places.length);
    }

    private int firstSpanOf(int part) {
        return spans.firstAfter(shareOf(spans.words(), part));
    }

    private long keyAt(int row) {
        return Entry.keyAt(rows, row, longKey) - leastKey;
    }

    private int bucketOf(int[] words, int request) {
        return (int) ((Entry.keyAt(words, request, longKey) - leastKey) >> shift);
    }

    private void count(int part) {
        Arrays.fill(places[part], 0, buckets, 0);
        if (!large) {
            spans.copyTo(rows);
            count(rows, 0, spans.words(), places[part]);
            return;
        }
        for (int span = firstSpanOf(part), end = firstSpanOf(part + 1); span < end; span++) {
            count(spans.array(span), spans.from(span), spans.to(span), places[part]);
        }
    }

    private void count(int[] words, int from, int to, int[] sizes) {
        for (int request = from; request < to; request += stride) {
            sizes[bucketOf(words, request)]++;
        }
    }

    private void sizesToPlaces() {
        int[] first = places[0];
        for (int bucket = 0, place = 0; bucket < buckets; bucket++) {
            place = exchange(first, bucket, place);
            for (int part = 1; part < places.length; part++) {
                place = exchange(places[part], bucket, place);
            }
        }
    }

    /** Puts a bucket's place where its size was, and returns the place after it. */
    private static int exchange(int[] sizes, int bucket, int place) {
        int size = sizes[bucket];
        sizes[bucket] = place;
        return place + size;
    }

    private void deal(int part) {
        for (int span = firstSpanOf(part), end = firstSpanOf(part + 1); span < end; span++) {
            if (large) {
                dealRequests(spans.array(span), spans.from(span), spans.to(span), spans.sender(span), places[part]);
            } else {
                dealEntries(spans.wordsBefore(span), spans.wordsBefore(span + 1), spans.sender(span), places[part]);
            }
        }
    }

    private void dealEntries(int from, int to, int sender, int[] next) {
        for (int row = from; row < to; row += stride) {
            enter(next[bucketOf(rows, row)]++, row, sender);
        }
    }

    private void dealRequests(int[] words, int from, int to, int sender, int[] next) {
        for (int request = from; request < to; request += stride) {
            int place = next[bucketOf(words, request)]++;
            enter(place, place * stride, sender);
            System.arraycopy(words, request, rows, place * stride, stride);
        }
    }

    private void enter(int place, int row, int sender) {
        index[entryAt(place)] = row;
        index[entryAt(place) + 1] = sender;
    }

    private int entryAt(int place) {
        return start + place * ENTRY_WORDS;
    }

    /** Sorts a share of the buckets, each of which ends where the last part's requests do. */
    private void sortBuckets(int part) {
        int[] ends = places[places.length - 1];
        int first = shareOf(buckets, part);
        int end = shareOf(buckets, part + 1);
        for (int bucket = first, from = first == 0 ? 0 : ends[first - 1]; bucket < end; from = ends[bucket++]) {
            if (ends[bucket] - from > MOST_INSERTED) {
                sortByTags(entryAt(from), entryAt(ends[bucket]));
            } else {
                sortByInsertion(entryAt(from), entryAt(ends[bucket]));
            }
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

    /** A tag is the bits of a key that its bucket doesn't show, and then its place. The shift is small enough for both to fit. */
    private void sortByTags(int from, int to) {
        int placeBits = bitsOf(requests);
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
