package idem.cluster.ledger;

import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * What users have asked of runs, and no program can compute again. A witness keeps these outside the cluster, for a recovery whose disks are
 * all older. Any two add up, in either order. See journal/restores-and-fences.md.
 *
 * @param cancelled the ends of the cancelled runs, by their identities
 */
public record HoldsAndCancels(@Tag(1) Holds holds, @Tag(2) SortedMap<String, RunListing.Stop> cancelled) {
    public static final HoldsAndCancels NONE = new HoldsAndCancels(Holds.NONE, new TreeMap<>());
    public static final RecordCodec<HoldsAndCancels> CODEC = RecordCodec.of(HoldsAndCancels.class);

    public HoldsAndCancels plus(HoldsAndCancels more) {
        SortedMap<String, RunListing.Stop> all = new TreeMap<>(cancelled);
        more.cancelled.forEach((identity, end) ->
                all.merge(identity, end, BinaryOperator.maxBy(Comparator.comparingInt(RunListing.Stop::results))));
        return new HoldsAndCancels(holds.plus(more.holds), all);
    }

    public boolean include(HoldsAndCancels others) {
        return plus(others).equals(plus(NONE));
    }

    /** Returns the part that can only keep runs, and so may be taken on anybody's word. */
    public HoldsAndCancels onlyStandingHolds() {
        return new HoldsAndCancels(holds.standing(), new TreeMap<>());
    }

    /** Returns the cancels of all runs but those with these identities. */
    public HoldsAndCancels onlyCancelsOutside(Set<String> runs) {
        SortedMap<String, RunListing.Stop> others = new TreeMap<>(cancelled);
        others.keySet().removeAll(runs);
        return new HoldsAndCancels(Holds.NONE, others);
    }

    /** Returns the holds and releases in the form in which the ledger takes them. */
    public Tombstones asTombstones() {
        return Tombstones.NONE.with(holds);
    }

    /** Gives a run that was found its end, if it was cancelled. */
    public RunListing appliedTo(RunListing run) {
        RunListing.Stop end = cancelled.get(run.identity());
        return end == null
                ? run
                : RunListing.merge(
                        List.of(run, new RunListing(run.number(), run.identity(), null, end, List.of(), List.of())));
    }
}
