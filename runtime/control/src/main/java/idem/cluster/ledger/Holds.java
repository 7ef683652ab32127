package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.verifier.stored.Tag;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The holds that stand, as an observed-remove set: a release lifts only those that its own history knew of. So two histories merge without
 * a clock, and a hold that still stands beside a deletion was unknown to it. See journal/bugs/old-tombstone-beats-a-hold.md.
 *
 * @param byRun by the run's identity. A hold is listed for the run's twin too, without its reason.
 * @param releasedByNonce the numbers of the holds that have been lifted
 */
public record Holds(
        @Tag(1) SortedMap<String, List<Hold>> byRun, @Tag(2) SortedMap<Long, NumberRanges> releasedByNonce) {
    public static final Holds NONE = new Holds(new TreeMap<>(), new TreeMap<>());

    /** Like a {@link RunSerial}, it is named by the nonce of the leader that placed it, and a number that this counts up. */
    public record Hold(
            @Tag(1) long nonce, @Tag(2) long number, @Tag(3) String reason) {
        private boolean isOfVersion020() {
            return nonce % 2 == 0;
        }
    }

    boolean keep(String identity) {
        return byRun.containsKey(identity);
    }

    /** Lifts those of a run's holds that came before a request, and places another, unless the reason is empty. */
    Holds changed(RunRecord run, Optional<RunRecord> partner, Entry.ChangeHold asked) {
        var change = new Holds(new TreeMap<>(), new TreeMap<>());
        Stream.concat(placedOn(run.identity()).stream(), inRecordOf(run).stream())
                .filter(hold -> hold.isOfVersion020() || asked.seen().contains(hold))
                .forEach(hold -> change.releasedByNonce.merge(
                        hold.nonce, NumberRanges.of(List.of(hold.number)), NumberRanges::plus));
        if (!asked.reason().isEmpty()) {
            long nonce = asked.leadersNonce();
            change.place(new Hold(nonce, lastNumberOf(nonce) + 1, asked.reason()), run, partner);
        }
        return plus(change);
    }

    /** Adds those that only the runs' own records show. */
    Holds adopting(List<RunRecord> runs) {
        var more = new Holds(new TreeMap<>(), new TreeMap<>());
        runs.forEach(run -> onlyInRecordOf(run).forEach(hold -> more.place(hold, run, Twins.partnerOf(run, runs))));
        return plus(more);
    }

    /** Names the holds of version 0.2.0 that a disk has for its runs. */
    static Holds unnamedOn(List<KnownRun> runs) {
        var found = new Holds(new TreeMap<>(), new TreeMap<>());
        for (KnownRun run : runs) {
            if (run.lifecycle().hasUnnamedHold()) {
                found.place(unnamed(run.identity(), run.lifecycle()), run.identity(), run.partnerAmong(runs));
            }
        }
        return found;
    }

    /** Leaves out the releases. */
    Holds standing() {
        return new Holds(byRun, new TreeMap<>());
    }

    Holds plus(Holds more) {
        SortedMap<Long, NumberRanges> released = new TreeMap<>(releasedByNonce);
        more.releasedByNonce.forEach((nonce, numbers) -> released.merge(nonce, numbers, NumberRanges::plus));
        SortedMap<String, List<Hold>> standing = Stream.of(byRun, more.byRun)
                .flatMap(runs -> runs.entrySet().stream())
                .flatMap(run -> run.getValue().stream()
                        .filter(hold -> !isReleased(hold) && !more.isReleased(hold))
                        .map(hold -> Map.entry(run.getKey(), hold)))
                .distinct()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(Hold::nonce).thenComparingLong(Hold::number)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, TreeMap::new, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        return new Holds(standing, released);
    }

    /** Lists a run's own holds, without its twin's. */
    public List<Hold> placedOn(String identity) {
        return byRun.getOrDefault(identity, List.of()).stream()
                .filter(hold -> !hold.reason.isEmpty())
                .toList();
    }

    /**
     * Says whether a run has a hold of version 0.2.0. That version named no hold in its releases, so only clocks could show that one from a
     * stale disk has been released. Such a hold therefore stands until an operator releases or replaces it.
     */
    public boolean isInDoubt(String identity) {
        return placedOn(identity).stream().anyMatch(Hold::isOfVersion020);
    }

    /** Says whether a run's record shows a hold that neither stands here nor has been released. */
    public boolean lackAnyOf(RunRecord run) {
        return run.lifecycle().isHeld() && onlyInRecordOf(run).findAny().isPresent();
    }

    static String reasonsOf(List<Hold> holds) {
        return holds.stream().map(Hold::reason).distinct().collect(Collectors.joining("; "));
    }

    /** Brings a run's own record of its holds up to date, unless one of those has yet to be adopted. */
    RunRecord shownOn(RunRecord run) {
        List<Hold> standing = placedOn(run.identity());
        return lackAnyOf(run) || standing.equals(inRecordOf(run)) ? run : run.showing(standing);
    }

    private void place(Hold hold, RunRecord run, Optional<RunRecord> partner) {
        place(hold, run.identity(), partner.map(RunRecord::identity));
    }

    private void place(Hold hold, String identity, Optional<String> partner) {
        list(hold, identity);
        partner.ifPresent(other -> list(new Hold(hold.nonce, hold.number, ""), other));
    }

    private void list(Hold hold, String identity) {
        byRun.computeIfAbsent(identity, _ -> new ArrayList<>()).add(hold);
    }

    private boolean isReleased(Hold hold) {
        return releasedByNonce.getOrDefault(hold.nonce, NumberRanges.EMPTY).contains(hold.number);
    }

    private Stream<Hold> onlyInRecordOf(RunRecord run) {
        return inRecordOf(run).stream()
                .filter(hold -> !isReleased(hold) && !placedOn(run.identity()).contains(hold));
    }

    private static List<Hold> inRecordOf(RunRecord run) {
        Lifecycle record = run.lifecycle();
        return record.hasUnnamedHold() ? List.of(unnamed(run.identity(), record)) : record.shown();
    }

    /** Names a hold of version 0.2.0 as every history does. */
    private static Hold unnamed(String identity, Lifecycle record) {
        return new Hold(nonceOfUnnamed(identity, record.hold()), record.holdChangedAtMs(), record.hold());
    }

    /** No leader's nonce is even. */
    private static long nonceOfUnnamed(String identity, String reason) {
        return HexFormat.fromHexDigitsToLong(Sha256.of((identity + reason).getBytes(StandardCharsets.UTF_8)), 0, 16)
                & ~1L;
    }

    private long lastNumberOf(long nonce) {
        return byRun.values().stream()
                .flatMap(List::stream)
                .filter(hold -> hold.nonce == nonce)
                .mapToLong(Hold::number)
                .reduce(releasedByNonce.getOrDefault(nonce, NumberRanges.EMPTY).highest(), Math::max);
    }
}
