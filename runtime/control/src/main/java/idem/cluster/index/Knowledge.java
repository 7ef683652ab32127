package idem.cluster.index;

import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.KnownRun;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunOptions;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.Fingerprints;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What one disk knows of one run. It is thread-safe. */
final class Knowledge {
    /**
     * Stand for the names of the confirmed results, which stay on the disk. If two names ever had one fingerprint, this disk would
     * count a result too few, and so would claim less than it knows.
     */
    private Fingerprints names = Fingerprints.NONE;

    /** Stand for those names together with each {@link SavedResult#cutDigest} that they were confirmed with. */
    private Fingerprints cuts = Fingerprints.NONE;

    /** Is empty once the run's end is known, since no more of them can be saved. */
    private Map<String, SavedResult> unconfirmedByName = new HashMap<>();

    private final Map<String, SavedResult> disputedByName = new HashMap<>();

    /** The confirmed results that have not yet come in the ledger's order, and so may have gaps between them. */
    private Set<String> outOfTurn = new HashSet<>();

    private RunListing.@Nullable Stop lastStop;
    private @Nullable RunOptions booking;
    private long number;
    private Lifecycle lifecycle = Lifecycle.NONE;
    private int resultsAtStop = Integer.MAX_VALUE;

    synchronized void add(RunListing listing, boolean inTurn) {
        number = Math.max(number, listing.number());
        lifecycle = lifecycle.merge(listing.lifecycle());
        booking = listing.origin() == null ? booking : listing.origin().booking();
        var newNames = LongStream.builder();
        var newCuts = LongStream.builder();
        for (SavedResult result : listing.confirmed()) {
            long name = Fingerprints.of(result.name());
            newNames.add(name);
            newCuts.add(name + result.cutDigest());
            if (!inTurn && !names.contain(name)) {
                outOfTurn.add(result.name());
            } else if (inTurn) {
                outOfTurn.remove(result.name());
            }
            unconfirmedByName.remove(result.name());
            disputedByName.remove(result.name());
        }

        names = names.plus(newNames.build());
        cuts = cuts.plus(newCuts.build());
        listing.unconfirmed().stream()
                .filter(result -> !isConfirmed(result.name()))
                .forEach(result -> unconfirmedByName.put(result.name(), result));
        RunListing.Stop stop = listing.stop();
        if (stop != null && stop.isConfirmed()) {
            lastStop = stop;
            resultsAtStop =
                    resultsAtStop == Integer.MAX_VALUE ? stop.results() : Math.max(resultsAtStop, stop.results());
        }
        if (hasEnd()) {
            // An emptied table keeps its size.
            unconfirmedByName = new HashMap<>();
            outOfTurn = outOfTurn.isEmpty() ? new HashSet<>() : outOfTurn;
        }
    }

    /** Of a name's hashes, one that has a copy here is kept. */
    synchronized void dispute(List<SavedResult> disputed, Predicate<SavedResult> hasCopy) {
        names = names.minus(
                Fingerprints.NONE.plus(disputed.stream().map(SavedResult::name).mapToLong(Fingerprints::of)));
        for (SavedResult result : disputed) {
            outOfTurn.remove(result.name());
            disputedByName.merge(result.name(), result, (one, other) -> hasCopy.test(one) ? one : other);
        }
    }

    /** Says whether its end is known, with every result up to it. */
    synchronized boolean hasEnd() {
        return names.size() >= resultsAtStop;
    }

    /** Says whether all that is known is so many results, in the ledger's order, and the end that follows them. */
    synchronized boolean isOnlyTheEndAfter(int results) {
        return hasEnd() && names.size() == results && outOfTurn.isEmpty() && disputedByName.isEmpty();
    }

    /** Returns its one serial, if it has finished and no more is known than its results and that end. */
    synchronized Optional<RunSerial> serialIfFinished() {
        boolean isFinished =
                lastStop != null && lastStop.phase() == Phase.FINISHED && isOnlyTheEndAfter(lastStop.results());
        return Optional.of(lifecycle.serial())
                .filter(serial -> isFinished && serial.isKnown() && !lifecycle.mayHaveOtherSerial());
    }

    /** Says whether a listing has only an end that is known already, as every new leader sends again. */
    synchronized boolean isRepeatedEnd(RunListing listing) {
        return lastStop != null
                && lastStop.equals(listing.stop())
                && listing.results().isEmpty()
                && listing.number() <= number
                && lifecycle.equals(listing.lifecycle());
    }

    synchronized KnownRun about(String identity) {
        return new KnownRun(identity, lifecycle, booking);
    }

    synchronized Lifecycle lifecycle() {
        return lifecycle;
    }

    synchronized List<SavedResult> notYetConfirmed(List<SavedResult> saved) {
        return saved.stream()
                .filter(result -> {
                    long name = Fingerprints.of(result.name());
                    return !names.contain(name) || !cuts.contain(name + result.cutDigest());
                })
                .toList();
    }

    synchronized boolean isConfirmed(String name) {
        return names.contain(Fingerprints.of(name));
    }

    synchronized IndexProgress extent(Predicate<SavedResult> hasCopy) {
        return new IndexProgress(
                number,
                lifecycle.serial(),
                names.size(),
                Set.copyOf(outOfTurn),
                hasEnd(),
                namesWithCopies(unconfirmedByName, hasCopy),
                namesWithCopies(disputedByName, hasCopy),
                booking);
    }

    private static Set<String> namesWithCopies(Map<String, SavedResult> byName, Predicate<SavedResult> hasCopy) {
        // The results of a pack are here or gone together, and asking takes a call to the disk.
        Map<List<BlobRef>, Boolean> answers = new HashMap<>();
        return byName.entrySet().stream()
                .filter(result ->
                        answers.computeIfAbsent(result.getValue().chunks(), _ -> hasCopy.test(result.getValue())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
