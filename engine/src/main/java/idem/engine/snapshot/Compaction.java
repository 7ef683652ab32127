package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the earlier blobs that a new image builds on. What it needs from the others, it stores again.
 *
 * <p>A kept blob costs its size on three disks, and a fetch in every restore. So few are kept, and their garbage stays
 * within half the size of the image. A blob that is all in use and larger than the others is kept for ever.
 */
final class Compaction {
    /** The most earlier blobs that an image may need. */
    static final int MOST_KEPT = 7;

    private static final int IMAGE_BYTES_PER_GARBAGE_BYTE = 2;

    /** A blob that supplies this much less than is new is not worth a fetch. */
    private static final int FRESH_BYTES_PER_TRIFLE = 16;

    /** An earlier blob, of which the new image would use {@code liveBytes}. */
    record Candidate(int position, long liveBytes, long storedBytes) {}

    private Compaction() {}

    /** Returns a bit for the position of each blob to keep, given that {@code freshBytes} are in none of them. */
    static int choose(List<Candidate> candidates, long freshBytes) {
        long imageBytes =
                freshBytes + candidates.stream().mapToLong(Candidate::liveBytes).sum();
        List<Candidate> kept = new ArrayList<>(candidates);
        kept.removeIf(blob -> blob.liveBytes <= freshBytes / FRESH_BYTES_PER_TRIFLE);
        kept.sort(Comparator.comparingDouble(blob -> (double) blob.liveBytes / blob.storedBytes));
        while (garbageBytes(kept) > imageBytes / IMAGE_BYTES_PER_GARBAGE_BYTE) {
            kept.removeFirst();
        }
        if (kept.size() > MOST_KEPT) {
            mergeSmallest(kept);
        }
        return kept.stream().mapToInt(blob -> 1 << blob.position).sum();
    }

    /** Merging only the smallest would leave them all alike, and a large one would then be stored again every time. */
    private static void mergeSmallest(List<Candidate> kept) {
        kept.sort(Comparator.comparingLong(Candidate::liveBytes));
        long mergedBytes = kept.removeFirst().liveBytes;
        while (!kept.isEmpty() && kept.getFirst().liveBytes <= 2 * mergedBytes) {
            mergedBytes += kept.removeFirst().liveBytes;
        }
    }

    private static long garbageBytes(List<Candidate> blobs) {
        return blobs.stream()
                .mapToLong(blob -> blob.storedBytes - blob.liveBytes)
                .sum();
    }
}
