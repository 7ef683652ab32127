package idem.cluster.ledger;

import idem.cluster.ledger.IndexUpdate.Position;
import idem.engine.run.SavedResult;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Works out what the disks' indexes lack. It goes through a run's results only when its record has changed. It is thread-safe. */
public final class IndexFeed {
    private static final int FACTOR = 31;
    private static final BigInteger INTS = BigInteger.TWO.pow(Integer.SIZE);

    private Map<String, Digests> byRun = Map.of();

    /** Returns the first of what an index lacks, given its position in each run that it knows, by identity. */
    public synchronized List<IndexUpdate> between(Map<String, Position> held, Ledger ledger) {
        Map<String, Digests> current = new HashMap<>();
        List<IndexUpdate> updates = new ArrayList<>();
        int room = IndexUpdate.MOST_RESULTS;
        for (RunRecord run : ledger.runs()) {
            Digests old = byRun.get(run.identity());
            Digests digests = old != null && old.areOf(run) ? old : new Digests(run);
            current.put(run.identity(), digests);
            Position known = held.getOrDefault(run.identity(), Position.START);
            if (room > 0 && !digests.endAt(known)) {
                IndexUpdate update = digests.after(known, room);
                updates.add(update);
                room -= update.to().results() - update.from().results() + 1;
            }
        }
        byRun = current;
        return updates;
    }

    /** Gives the position after any number of a run's results. */
    private static final class Digests {
        private final Position end;

        /** The end as indexes of format 7 have it, whose digests leave out the cuts. */
        private final Position endWithoutCuts;

        private final RunRecord run;
        private final RunListing whole;

        /** The digests of the first so many results, if they began from zero. */
        private final int[] sums;

        Digests(RunRecord run) {
            this.run = run;
            whole = run.listing();
            sums = new int[run.state().results().size() + 1];
            int count = 0;
            int cuts = 0;
            for (SavedResult result : whole.results()) {
                sums[count + 1] = FACTOR * (FACTOR * sums[count] + result.name().hashCode())
                        + result.sha256().hashCode()
                        + result.cutDigest();
                cuts = FACTOR * FACTOR * cuts + result.cutDigest();
                count++;
            }
            end = positionAt(count);
            endWithoutCuts = new Position(count, end.digest() - cuts, end.stopped());
        }

        boolean endAt(Position known) {
            return known.equals(end) || (known.equals(endWithoutCuts) && !run.recomputing());
        }

        @SuppressWarnings("ReferenceEquality") // Versions of the ledger share the records that have not changed.
        boolean areOf(RunRecord other) {
            return run == other;
        }

        IndexUpdate after(Position known, int mostResults) {
            boolean continues = known.results() <= end.results()
                    && known.digest() == positionAt(known.results()).digest();
            Position from = continues ? known : Position.START;
            int count = Math.min(mostResults, end.results() - from.results());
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
            return new Position(count, seed * growth + sums[count], whole.stop() != null && count == sums.length - 1);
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
