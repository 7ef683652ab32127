package idem.cluster.ledger;

import idem.cluster.store.BlobTable;
import idem.engine.ports.BlobRef;
import idem.engine.run.ResultList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link BlobTable} of {@link Ledger#durableBlobs} from one version of the ledger to the next. It looks only at the runs whose
 * records have changed, so one that has stopped costs nothing. It is thread-safe.
 */
public final class BlobTracker {
    private Tally tally = new Tally();
    private volatile BlobTable latest = BlobTable.EMPTY;

    /** The first call goes through every result. A ledger may be older than the last one. */
    public synchronized BlobTable of(Ledger ledger) {
        Tally following = tally;
        // One that an error has left half changed could miss a result, which would then be collected.
        tally = new Tally();
        following.follow(ledger);
        tally = following;
        latest = following.table;
        return following.table;
    }

    /**
     * Does as {@link Ledger#locate}, and adds the holders that other runs gave the same bytes when a table was last made. Their copies
     * may have replaced all of this run's. It never blocks.
     */
    public BlobRef locate(Ledger ledger, BlobRef blob) {
        return ledger.locate(blob).alsoOn(latest.holdersOf(blob.sha256()));
    }

    private static final class Tally {
        /** The holders that the runs give each blob, without those that repair has added. */
        private final Map<String, BlobRef> named = new HashMap<>();

        /** For each blob that is named more than once, how often with which holders. */
        private final Map<String, Map<BlobRef, Integer>> shared = new HashMap<>();

        private Ledger seen = Ledger.EMPTY;
        private BlobTable table = BlobTable.EMPTY;

        @SuppressWarnings("ReferenceEquality") // Versions of the ledger share what has not changed.
        void follow(Ledger ledger) {
            Ledger before = seen;
            seen = ledger;
            ledger.table().forEachChangeSince(before.table(), this::replace);
            if (before.moved() != ledger.moved()) {
                relocateWhereTheyDiffer(before.moved(), ledger.moved());
                relocateWhereTheyDiffer(ledger.moved(), before.moved());
            }
        }

        private void replace(@Nullable RunRecord old, @Nullable RunRecord next) {
            Map<BlobRef, Integer> changes = new LinkedHashMap<>();
            ResultList was = resultsOf(old);
            ResultList is = resultsOf(next);
            int shared = was.sharedWith(is);
            count(was.subList(shared, was.size()).blobs().toList(), -1, changes);
            count(is.subList(shared, is.size()).blobs().toList(), 1, changes);
            count(besideResults(old), -1, changes);
            count(besideResults(next), 1, changes);
            changes.values().removeIf(times -> times == 0);
            changes.forEach(this::name);
        }

        private static ResultList resultsOf(@Nullable RunRecord run) {
            return ResultList.of(run == null ? List.of() : run.state().results());
        }

        private static List<BlobRef> besideResults(@Nullable RunRecord run) {
            return run == null ? List.of() : run.blobsBesideResults().toList();
        }

        private static void count(List<BlobRef> blobs, int times, Map<BlobRef, Integer> counts) {
            blobs.forEach(blob -> counts.merge(blob, times, Integer::sum));
        }

        /** Notes that a reference is made so many times more, or fewer. */
        private void name(BlobRef blob, int times) {
            String sha256 = blob.sha256();
            BlobRef sole = named.remove(sha256);
            Map<BlobRef, Integer> counts = Objects.requireNonNullElseGet(
                    shared.remove(sha256), () -> new LinkedHashMap<>(sole == null ? Map.of() : Map.of(sole, 1)));
            count(List.of(blob), times, counts);
            counts.remove(blob, 0);
            if (counts.values().stream().mapToInt(each -> each).sum() > 1) {
                shared.put(sha256, counts);
            }
            counts.keySet().stream()
                    .reduce((one, other) -> one.alsoOn(other.holders()))
                    .ifPresent(all -> named.put(sha256, all));
            relocate(sha256);
        }

        private void relocateWhereTheyDiffer(Map<String, List<Integer>> moved, Map<String, List<Integer>> other) {
            moved.forEach((sha256, holders) -> {
                if (!holders.equals(other.get(sha256))) {
                    relocate(sha256);
                }
            });
        }

        private void relocate(String sha256) {
            BlobRef blob = named.get(sha256);
            table = blob == null ? table.without(sha256) : table.with(seen.locate(blob));
        }
    }
}
