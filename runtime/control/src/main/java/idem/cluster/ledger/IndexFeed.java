package idem.cluster.ledger;

import idem.cluster.ledger.IndexUpdate.Position;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works out what the disks' indexes lack. It goes through only those of a run's results that have changed. It is thread-safe. */
public final class IndexFeed {
    private static final int FACTOR = 31;
    private static final BigInteger INTS = BigInteger.TWO.pow(Integer.SIZE);

    /** A digest is kept for each so many results, and the others are worked out from it. */
    private static final int STRIDE = 128;

    /** What a result with a blob of its own is taken to cost. Some ten in a pack take no more. */
    private static final int ROOM_BYTES = 450;

    private Map<String, Digests> byRun = Map.of();

    /** Returns the first of what an index lacks, given its position in each run that it knows, by identity. */
    public synchronized List<IndexUpdate> between(Map<String, Position> held, Ledger ledger) {
        Map<String, Digests> current = new HashMap<>();
        List<IndexUpdate> updates = new ArrayList<>();
        int room = IndexUpdate.MOST_RESULTS;
        for (RunRecord run : ledger.runs()) {
            Digests old = byRun.get(run.identity());
            Digests digests = old != null && old.areOf(run) ? old : new Digests(run, old);
            current.put(run.identity(), digests);
            Position known = held.getOrDefault(run.identity(), Position.START);
            if (room > 0 && !digests.endAt(known)) {
                IndexUpdate update = digests.after(known, room);
                updates.add(update);
                room -= Math.ceilDiv(update.to().results() - update.from().results(), digests.resultsPerRoom) + 1;
            }
        }
        byRun = current;
        return updates;
    }

    /** The digest of some results if it began from zero, and the part of it that their cuts make. */
    private record Sums(int all, int cuts) {
        Sums plus(List<SavedResult> more) {
            int nextAll = all;
            int nextCuts = cuts;
            for (SavedResult result : more) {
                nextAll = FACTOR * (FACTOR * nextAll + result.name().hashCode())
                        + result.sha256().hashCode()
                        + result.cutDigest();
                nextCuts = FACTOR * FACTOR * nextCuts + result.cutDigest();
            }
            return new Sums(nextAll, nextCuts);
        }
    }

    /** Gives the position after any number of a run's results. */
    private static final class Digests {
        private final Position end;

        /** The end as indexes of format 7 have it, whose digests leave out the cuts. */
        private final Position endWithoutCuts;

        private final RunRecord run;
        private final RunListing whole;

        private final ResultList results;

        /** The sums of the first results, at each multiple of the stride. */
        private final List<Sums> strides = new ArrayList<>();

        final int resultsPerRoom;

        /** Takes over what it can from the digests of an {@code earlier} record of the run. */
        Digests(RunRecord run, @Nullable Digests earlier) {
            this.run = run;
            whole = run.listing();
            results = ResultList.of(whole.results());
            int kept = earlier == null ? 0 : results.sharedWith(earlier.results) / STRIDE;
            strides.addAll(earlier == null ? List.of(new Sums(0, 0)) : earlier.strides.subList(0, kept + 1));
            for (int count = kept * STRIDE; count + STRIDE <= results.size(); count += STRIDE) {
                strides.add(strides.getLast().plus(results.subList(count, count + STRIDE)));
            }
            end = positionAt(results.size());
            endWithoutCuts = new Position(
                    results.size(), end.digest() - sumsAt(results.size()).cuts(), end.stopped());
            long bytes = results.entryBytes() + ROOM_BYTES * results.blobs().count();
            resultsPerRoom = (int) Math.max(1, (long) ROOM_BYTES * results.size() / Math.max(1, bytes));
        }

        boolean endAt(Position known) {
            return known.equals(end) || (known.equals(endWithoutCuts) && !run.recomputing());
        }

        @SuppressWarnings("ReferenceEquality") // Versions of the ledger share the records that have not changed.
        boolean areOf(RunRecord other) {
            return run == other;
        }

        IndexUpdate after(Position known, int room) {
            boolean continues = known.results() <= end.results()
                    && known.digest() == positionAt(known.results()).digest();
            Position from = continues ? known : Position.START;
            int count = Math.min(room * resultsPerRoom, end.results() - from.results());
            RunListing part = whole.slice(from.results(), count);
            return new IndexUpdate(continues ? withoutOrigin(part) : part, from, positionAt(from.results() + count));
        }

        /** Indexes have stored digests that begin from a seed, which each result multiplies twice by the factor. A hold or another build changes the seed, and so is sent. */
        private Position positionAt(int count) {
            int seed = Objects.hash(
                            whole.number(),
                            whole.origin() == null,
                            Math.min(count, whole.confirmed().size()))
                    + Long.hashCode(whole.lifecycle().holdChangedAtMs())
                    + run.origin().earlierBuilds().size();
            int growth = BigInteger.valueOf(FACTOR)
                    .modPow(BigInteger.valueOf(2L * count), INTS)
                    .intValue();
            return new Position(
                    count, seed * growth + sumsAt(count).all(), whole.stop() != null && count == results.size());
        }

        private Sums sumsAt(int count) {
            return strides.get(count / STRIDE).plus(results.subList(count - count % STRIDE, count));
        }

        private static RunListing withoutOrigin(RunListing run) {
            return new RunListing(
                    run.number(),
                    run.identity(),
                    null,
                    run.stop(),
                    run.confirmed(),
                    run.unconfirmed(),
                    run.lifecycle());
        }
    }
}
