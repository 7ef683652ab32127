package idem.cluster.ledger;

import idem.engine.run.SavedResult;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The next part of a run's record, on its way from the ledger to a disk's index.
 *
 * @param from how much of the run the index must hold already, for this to bring it up to {@code to}
 * @param doubt set only in the records that a disk writes for itself, about the listing's unconfirmed results
 */
public record IndexUpdate(
        @Tag(1) RunListing listing,
        @Tag(2) Position from,
        @Tag(3) Position to,
        @Tag(4) @Nullable Doubt doubt) {
    /** Keeps any message that lists results small enough to hold up nothing else on its way. */
    public static final int MOST_RESULTS = 1000;

    /**
     * How much of a run an index holds.
     *
     * @param digest of the run's number and those results, since a recovery or a restore may list them anew
     */
    public record Position(
            @Tag(1) int results, @Tag(2) int digest, @Tag(3) boolean stopped) {
        public static final Position START = new Position(0, 0, false);
    }

    public enum Doubt {

        /** A recovery has left them out. */
        @Tag(2)
        DISPUTED
    }

    public IndexUpdate(RunListing listing, Position from, Position to) {
        this(listing, from, to, null);
    }

    /** Makes a record that casts doubt on some results, and moves no position. */
    public static IndexUpdate doubting(RunListing listing, Doubt doubt) {
        return new IndexUpdate(listing, Position.START, Position.START, doubt);
    }

    /** Returns the first of what an index lacks, given its position in each run that it knows, by identity. */
    public static List<IndexUpdate> between(Map<String, Position> held, Ledger ledger) {
        List<IndexUpdate> updates = new ArrayList<>();
        int room = MOST_RESULTS;
        for (RunRecord run : ledger.runs()) {
            RunListing whole = run.listing();
            Position known = held.getOrDefault(run.identity(), Position.START);
            int results = run.state().results().size();
            if (room > 0 && !known.equals(positionIn(whole, results))) {
                boolean continues = known.results <= results && known.digest == positionIn(whole, known.results).digest;
                Position from = continues ? known : Position.START;
                int count = Math.min(room, results - from.results);
                RunListing part = whole.slice(from.results, count);
                updates.add(new IndexUpdate(
                        continues ? withoutOrigin(part) : part, from, positionIn(whole, from.results + count)));
                room -= count + 1;
            }
        }
        return updates;
    }

    private static Position positionIn(RunListing run, int count) {
        List<SavedResult> results = run.results();
        int digest = Objects.hash(
                run.number(),
                run.origin() == null,
                Math.min(count, run.confirmed().size()));
        for (SavedResult result : results.subList(0, count)) {
            digest = 31 * (31 * digest + result.name().hashCode())
                    + result.sha256().hashCode();
        }
        return new Position(count, digest, run.stop() != null && count == results.size());
    }

    private static RunListing withoutOrigin(RunListing run) {
        return new RunListing(run.number(), run.identity(), null, run.stop(), run.confirmed(), run.unconfirmed());
    }
}
