package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Which earlier blobs a new image builds on. What it needs of the others, the survivors, it stores again.
 *
 * <p>A kept blob costs its size on three disks, and a fetch in every restore. So few are kept, and their garbage stays
 * within a quarter of the image, unless that is small. Most chunks are gone by the next image, but those that survive tend to last. Stored
 * apart, they make a blob that is worth keeping, where among new chunks they would be stored again and again.
 *
 * <p>{@linkplain Chunk#queued Queued} chunks are known to last, so they are stored apart from the start. A blob that is
 * kept for them will soon go by itself, so it is not given up for being small, or for a little garbage. {@linkplain Chunk#lasting Lasting}
 * chunks count as survivors from the start.
 *
 * @param kept as in {@link Image}
 * @param apart whether the survivors and the new queued chunks get a blob of their own
 */
record Compaction(int kept, boolean apart) {
    /** The most earlier blobs that an image may need. With two of its own, the chain still has a bit for each. */
    static final int MOST_KEPT = 24;

    /** A large blob is fetched in many requests anyway, so only small ones are merged for a restore's sake. */
    static final int MOST_SMALL = 8;

    private static final int SMALL_BYTES = 1 << 20;
    private static final int IMAGE_BYTES_PER_GARBAGE_BYTE = 4;

    /** So much is fetched in no time, while storing a small image again and again adds up. */
    private static final int HARMLESS_GARBAGE_BYTES = 512 << 10;

    /** A blob that supplies this much less than is new is not worth a fetch. */
    private static final int FRESH_BYTES_PER_TRIFLE = 16;

    /** Fewer cost less to store once more than another blob does. */
    private static final int LEAST_APART_BYTES = 16 << 10;

    /** A blob is kept for its queued chunks until they are this small a part of it. */
    private static final int STORED_BYTES_PER_QUEUED_BYTE = 3;

    private record Candidate(int position, long liveBytes, long storedBytes, boolean queued) {}

    /** Takes the bytes that the image has in common with each blob, and how many are queued, by age; those of age 0 are in none. */
    static Compaction of(ImageChain previous, long[] liveBytes, long[] queuedBytes, long lastingBytes) {
        long trifleBytes = liveBytes[0] / FRESH_BYTES_PER_TRIFLE;
        long oldBytes = 0;
        List<Candidate> kept = new ArrayList<>();
        for (int age = 1; age <= previous.length(); age++) {
            BlobIndex blob = previous.aged(age);
            oldBytes += liveBytes[age];
            if (blob.isReliable() && liveBytes[age] > Math.min(trifleBytes, SMALL_BYTES)) {
                kept.add(new Candidate(
                        previous.length() - age,
                        liveBytes[age],
                        blob.storedBytes(),
                        STORED_BYTES_PER_QUEUED_BYTE * queuedBytes[age] > blob.storedBytes()));
            }
        }
        List<Candidate> queued =
                kept.stream().filter(Candidate::queued).limit(MOST_KEPT / 2).toList();
        kept.removeAll(queued);
        limitGarbage(kept, Math.max(HARMLESS_GARBAGE_BYTES, (liveBytes[0] + oldBytes) / IMAGE_BYTES_PER_GARBAGE_BYTE));
        limitCount(kept, MOST_KEPT - queued.size());
        kept.addAll(queued);
        int bits = 0;
        long survivorBytes = oldBytes + lastingBytes;
        for (Candidate blob : kept) {
            bits |= 1 << blob.position;
            survivorBytes -= blob.liveBytes;
        }
        return new Compaction(
                bits,
                queuedBytes[0] > LEAST_APART_BYTES || survivorBytes > Math.max(LEAST_APART_BYTES, 2 * trifleBytes));
    }

    private static void limitGarbage(List<Candidate> kept, long mostBytes) {
        kept.sort(Comparator.comparingDouble(blob -> (double) blob.liveBytes / blob.storedBytes));
        long garbageBytes = 0;
        for (Candidate blob : kept) {
            garbageBytes += blob.storedBytes - blob.liveBytes;
        }
        while (garbageBytes > mostBytes) {
            Candidate sparsest = kept.removeFirst();
            garbageBytes -= sparsest.storedBytes - sparsest.liveBytes;
        }
    }

    /** Merging only the smallest would leave them all alike, and then a large share would be stored again every time. */
    private static void limitCount(List<Candidate> kept, int most) {
        kept.sort(Comparator.comparingLong(Candidate::liveBytes));
        long mergedBytes = 0;
        while (!kept.isEmpty()
                && (isCrowded(kept, most) || isWorthMerging(kept.getFirst(), mergedBytes, kept.size()))) {
            mergedBytes += kept.removeFirst().liveBytes;
        }
    }

    private static boolean isCrowded(List<Candidate> smallestFirst, int most) {
        int count = smallestFirst.size();
        return count > most || (count > MOST_SMALL && smallestFirst.get(MOST_SMALL).liveBytes < SMALL_BYTES);
    }

    /** Disks hold both the old blobs and the merged one for a while, so large ones are not all merged at once. */
    private static boolean isWorthMerging(Candidate next, long mergedBytes, int count) {
        return next.liveBytes <= 2 * mergedBytes && (next.liveBytes < SMALL_BYTES || count > MOST_KEPT * 3 / 4);
    }
}
