package idem.cluster.index;

import idem.cluster.ledger.RunListing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The hashes of the blobs that an index names. A {@link Compaction} marks and sweeps them in place, so it needs no second set,
 * and no lock: whatever is named meanwhile is marked as well. It is thread-safe.
 */
final class NamedBlobs {
    /** Each marking has a pair of these, which are compared by identity. */
    private static final class Mark {}

    private final Map<String, Mark> marks = new ConcurrentHashMap<>();
    private volatile Mark kept = new Mark();
    private Mark deleted = new Mark();

    boolean contain(String sha256) {
        return marks.containsKey(sha256);
    }

    void add(RunListing listing) {
        listing.blobs().forEach(blob -> marks.put(blob.sha256(), kept));
    }

    /** From now on, a blob outlasts the next sweep only if it is added again. No {@link #add} may be under way. */
    void beginMarking() {
        kept = new Mark();
        deleted = new Mark();
    }

    void markDeleted(RunListing listing) {
        listing.blobs()
                .forEach(blob -> marks.computeIfPresent(blob.sha256(), (_, mark) -> mark == kept ? kept : deleted));
    }

    /** Drops the blobs that were not added again. Those that bear no mark at all were in records that are lost, if any are. */
    void sweep(UnnamedBlobs unnamed, boolean areRecordsLost) {
        if (areRecordsLost) {
            unnamed.add(List.of());
        }
        marks.forEach((sha256, mark) -> {
            if (mark == kept || mark == deleted) {
                unnamed.remove(sha256);
            } else if (areRecordsLost) {
                unnamed.add(List.of(sha256));
            }
            if (mark != kept) {
                marks.remove(sha256, mark);
            }
        });
    }
}
