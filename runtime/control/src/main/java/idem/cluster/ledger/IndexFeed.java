package idem.cluster.ledger;

import idem.cluster.ledger.IndexUpdate.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out what the disks' indexes lack. It keeps nothing about any disk, and looks only at the runs that have changed or that an
 * {@link IndexOutline} lists. It is thread-safe. See journal/indexes-exchange-news.md.
 */
public final class IndexFeed {
    /**
     * What a ledger has for an index.
     *
     * @param updates the first of what the index lacks
     * @param differing those of the listed runs that the index has otherwise than the ledger, and so must list again
     * @param digestsOfRest for each group, what the index should have beside the listed runs. It is empty if the index has just that.
     */
    public record Answer(List<IndexUpdate> updates, Set<String> differing, List<Long> digestsOfRest) {}

    private final Map<String, RunPositions> byRun = new HashMap<>();
    private final long[] digests = new long[IndexedRun.GROUPS];

    /** It is null while they are being changed, so that an error leaves nothing half done. */
    private @Nullable RunTable seen;

    /** The first call goes through every result. A ledger may be older than the last one. */
    public Answer answer(IndexOutline index, Ledger ledger) {
        return answer(index, ledger, Tombstones.NONE);
    }

    /** Does the same for an index that takes some runs for deleted, though the ledger keeps them. It counts as having all of those. */
    public synchronized Answer answer(IndexOutline index, Ledger ledger, Tombstones unheeded) {
        follow(ledger.table());
        SortedMap<Long, RunRecord> compared = new TreeMap<>();
        Set<String> differing = new HashSet<>();
        index.listed().forEach((identity, indexed) -> {
            RunPositions own = byRun.get(identity);
            if (own != null) {
                compared.put(own.run().id(), own.run());
            }
            if (own == null || own.digest() != indexed.digest(identity)) {
                differing.add(identity);
            }
        });
        ledger.table().after(index.lastRun()).forEach(run -> compared.put(run.id(), run));
        if (!index.wholeGroups().isEmpty()) {
            ledger.runs().stream()
                    .filter(run -> index.wholeGroups().contains(IndexedRun.groupOf(run.identity())))
                    .forEach(run -> compared.put(run.id(), run));
        }

        long[] rest = digests.clone();
        if (!unheeded.equals(Tombstones.NONE)) {
            Tombstones onDisk = ledger.deletions().tombstones().plus(unheeded);
            for (RunRecord run : ledger.runs()) {
                if (onDisk.cover(run.identity(), run.serial())) {
                    compared.remove(run.id());
                    rest[IndexedRun.groupOf(run.identity())] -=
                            Objects.requireNonNull(byRun.get(run.identity())).digest();
                }
            }
        }
        List<IndexUpdate> updates = new ArrayList<>();
        int room = IndexUpdate.MOST_RESULTS;
        for (RunRecord run : compared.values()) {
            RunPositions own = Objects.requireNonNull(byRun.get(run.identity()));
            rest[IndexedRun.groupOf(run.identity())] -= own.digest();
            IndexedRun indexed = index.listed().getOrDefault(run.identity(), IndexedRun.NONE);
            Position known = indexed.position();
            if (room > 0
                    && (!own.endAt(known)
                            || indexed.holdChange() < run.lifecycle().holdChangedAtMs())) {
                IndexUpdate update = own.after(known, room);
                updates.add(update);
                room -= own.roomFor(update);
            }
        }
        boolean agrees = Arrays.stream(rest).sum() == index.digestOfRest();
        return new Answer(
                updates,
                differing,
                agrees ? List.of() : Arrays.stream(rest).boxed().toList());
    }

    private void follow(RunTable runs) {
        RunTable before = seen;
        seen = null;
        if (before == null) {
            byRun.clear();
            Arrays.fill(digests, 0);
            before = RunTable.EMPTY;
        }
        // All go before any comes, since a recovery may have given a run another number.
        Map<String, RunPositions> earlier = new HashMap<>();
        for (RunRecord run : before.changedSince(runs)) {
            RunPositions old = Objects.requireNonNull(byRun.remove(run.identity()));
            digests[IndexedRun.groupOf(run.identity())] -= old.digest();
            earlier.put(run.identity(), old);
        }
        for (RunRecord run : runs.changedSince(before)) {
            var positions = new RunPositions(run, earlier.get(run.identity()));
            byRun.put(run.identity(), positions);
            digests[IndexedRun.groupOf(run.identity())] += positions.digest();
        }
        seen = runs;
    }
}
