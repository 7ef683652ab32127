package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.verifier.stored.Tag;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Exactly which runs have been deleted. The ledger and every disk keep these for good, and they win over any record of a run that is not held.
 * Each leader costs a range, and so may each run that remains, but a deleted run costs nothing. See journal/deleting-runs.md.
 *
 * @param serialsByNonce the numbers in their {@link RunSerial}s
 * @param identities of those that had no serial, since an earlier build accepted them, or that may have a second one
 * @param numbers by which users knew them. These are only for messages, since another history may have given one to another run.
 * @param safeguards travel with them, since those too must outlast the control group
 * @param holds likewise. So whoever knows of a deletion knows of the releases before it.
 */
public record Tombstones(
        @Tag(1) SortedMap<Long, NumberRanges> serialsByNonce,
        @Tag(2) Set<String> identities,
        @Tag(3) NumberRanges numbers,
        @Tag(4) Safeguards safeguards,
        @Tag(5) Holds holds) {
    public static final Tombstones NONE = of(List.of());

    /** Says only that the cluster {@link Safeguards#signsHolds}. */
    public static final Tombstones SIGNING_HOLDS =
            NONE.with(new Safeguards(Safeguards.Setting.UNSET, Safeguards.Setting.UNSET, true));

    public Tombstones {
        safeguards = Objects.requireNonNullElse(safeguards, Safeguards.NONE);
        holds = Objects.requireNonNullElse(holds, Holds.NONE);
    }

    static Tombstones of(List<RunRecord> runs) {
        SortedMap<Long, NumberRanges> serials = runs.stream()
                .map(RunRecord::serial)
                .filter(RunSerial::isKnown)
                .collect(Collectors.groupingBy(
                        RunSerial::nonce,
                        TreeMap::new,
                        Collectors.mapping(
                                RunSerial::number,
                                Collectors.collectingAndThen(Collectors.toList(), NumberRanges::of))));
        return new Tombstones(
                serials,
                runs.stream()
                        .filter(run ->
                                !run.serial().isKnown() || run.lifecycle().mayHaveOtherSerial())
                        .map(RunRecord::identity)
                        .collect(Collectors.toSet()),
                NumberRanges.of(runs.stream().map(RunRecord::id).toList()),
                Safeguards.NONE,
                Holds.NONE);
    }

    public boolean cover(String identity, RunSerial serial) {
        return !holds.keep(identity)
                && (identities.contains(identity)
                        || serialsByNonce
                                .getOrDefault(serial.nonce(), NumberRanges.EMPTY)
                                .contains(serial.number()));
    }

    public boolean cover(RunListing run) {
        return cover(run.identity(), run.lifecycle().serial());
    }

    /** Adds the holds of version 0.2.0 that one disk's records show. No leader may have heard of them. */
    public Tombstones withHoldsOn(List<KnownRun> runs) {
        return with(holds.plus(Holds.unnamedOn(runs)));
    }

    /** Returns the part that can only keep runs, and so may be taken on anybody's word. */
    public Tombstones onlyStandingHolds() {
        return NONE.with(holds.standing());
    }

    public boolean include(Tombstones others) {
        return others.equals(NONE) || others.equals(this) || plus(others).equals(this);
    }

    public Tombstones plus(Tombstones more) {
        SortedMap<Long, NumberRanges> serials = new TreeMap<>(serialsByNonce);
        more.serialsByNonce.forEach((nonce, ranges) -> serials.merge(nonce, ranges, NumberRanges::plus));
        Set<String> named = new HashSet<>(identities);
        named.addAll(more.identities);
        return new Tombstones(
                serials, named, numbers.plus(more.numbers), safeguards.merge(more.safeguards), holds.plus(more.holds));
    }

    Tombstones with(Safeguards next) {
        return new Tombstones(serialsByNonce, identities, numbers, next, holds);
    }

    Tombstones with(Holds next) {
        return new Tombstones(serialsByNonce, identities, numbers, safeguards, next);
    }
}
