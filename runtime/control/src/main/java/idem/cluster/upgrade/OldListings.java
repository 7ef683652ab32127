package idem.cluster.upgrade;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a recovery's listing did to a run's record in formats 0 to 3. */
final class OldListings {
    /** Came before the error of an end that may not have been committed. */
    private static final String UNCONFIRMED = "\0unconfirmed\0";

    private static final String CUT_SHORT = "the control group was lost, and no disk holds a whole record of this run;"
            + " the results that were found stand, but submit it again for the rest";

    private static final String NO_HASH = "0".repeat(64);
    private static final Struct NO_BLOB = Struct.of("BlobRef").with("sha256", NO_HASH);
    private static final Struct UNKNOWN_ORIGIN = Struct.of("Origin")
            .with("name", "unknown")
            .with("jar", NO_BLOB)
            .with("codeSha256", NO_HASH)
            .with("inputs", NO_BLOB)
            .with("jdk", "unknown")
            .with("build", "unknown");
    private static final Struct NO_STATE = Struct.of("RunState")
            .with("plan", Struct.of("BlobRef"))
            .with("course", Struct.of("Course").with("epoch", 1L))
            .with("trace", Struct.of("RunTrace"));

    private OldListings() {}

    static String hashOf(Struct result) {
        return result.part("blob").text("sha256");
    }

    /** Returns a listing as format 4 has it, in which a field says whether its end is confirmed. */
    static Struct converted(Struct listing) {
        Struct stop = listing.partOrNull("stop");
        return stop == null
                ? listing
                : listing.with("stop", stop.with("error", why(stop)).with("isConfirmed", isConfirmed(stop)));
    }

    /** Makes the record of a run that the ledger did not have. */
    static Struct restored(long id, Struct listing) {
        Struct run = Struct.of("RunRecord")
                .with("id", id)
                .with("identity", listing.text("identity"))
                .with("state", NO_STATE);
        return stopped(
                run,
                listing.partOrNull("origin"),
                listing.partOrNull("stop"),
                listing.parts("confirmed"),
                listing.parts("unconfirmed"));
    }

    /** Adds a listing to the record of a run that the ledger had. */
    static Struct completed(Struct run, Struct found) {
        Struct state = run.part("state");
        Struct foundStop = found.partOrNull("stop");
        if (OldRun.isRunning(state)) {
            Set<String> names = namesOf(state.parts("results"));
            List<Struct> later = found.parts("confirmed").stream()
                    .filter(result -> names.add(result.text("name")))
                    .toList();
            if (foundStop == null || (!isConfirmed(foundStop) && later.isEmpty())) {
                return run.with(
                        "state",
                        state.with(
                                "results",
                                Stream.concat(state.parts("results").stream(), later.stream())
                                        .toList()));
            }
        }
        Set<String> doubted = Set.copyOf(run.list("unconfirmed", String.class));
        List<Struct> confirmed = distinct(
                state.parts("results").stream().filter(result -> !doubted.contains(result.text("name"))),
                found.parts("confirmed"));
        Set<String> settled = namesOf(confirmed);
        Struct stop = Stream.of(stopOf(run), foundStop)
                .filter(Objects::nonNull)
                .max(Comparator.<Struct>comparingLong(one -> one.number("results"))
                        .thenComparing(OldListings::isConfirmed)
                        .thenComparing(one -> one.text("phase").equals("FINISHED")))
                .orElse(null);
        boolean whole = stop != null && settled.size() >= stop.number("results");
        List<Struct> unconfirmed = distinct(
                        state.parts("results").stream().filter(result -> doubted.contains(result.text("name"))),
                        found.parts("unconfirmed"))
                .stream()
                .filter(result -> !whole && !settled.contains(result.text("name")))
                .toList();
        boolean knowsOrigin = !run.part("origin").text("codeSha256").equals(NO_HASH);
        return stopped(
                run, knowsOrigin ? run.part("origin") : found.partOrNull("origin"), stop, confirmed, unconfirmed);
    }

    private static Struct stopped(
            Struct run,
            @Nullable Struct origin,
            @Nullable Struct stop,
            List<Struct> confirmed,
            List<Struct> unconfirmed) {
        Map<String, Struct> byName = new LinkedHashMap<>();
        Stream.concat(confirmed.stream(), unconfirmed.stream())
                .forEach(result -> byName.putIfAbsent(result.text("name"), result));
        Struct state = run.part("state").with("results", List.copyOf(byName.values()));
        Struct end = stop != null && confirmed.size() >= stop.number("results") ? stop : null;
        return run.with("origin", Objects.requireNonNullElse(origin, UNKNOWN_ORIGIN))
                .with(
                        "state",
                        end == null
                                ? OldRun.stop(state, "FAILED", null, CUT_SHORT)
                                : OldRun.stop(state, end.text("phase"), end.partOrNull("outcome"), why(end)))
                .with("cutShort", end == null)
                .with("unconfirmed", List.copyOf(namesOf(unconfirmed)));
    }

    private static @Nullable Struct stopOf(Struct run) {
        Struct state = run.part("state");
        return OldRun.isRunning(state) || run.flag("cutShort")
                ? null
                : OldRun.stop(
                                Struct.of("RunListing.Stop"),
                                state.text("phase"),
                                state.partOrNull("outcome"),
                                state.text("error"))
                        .with("results", (long) state.parts("results").size());
    }

    /** Lists each name and hash once, with all the holders that either gives. */
    private static List<Struct> distinct(Stream<Struct> known, List<Struct> found) {
        Map<List<String>, Struct> seen = new LinkedHashMap<>();
        Stream.concat(known, found.stream())
                .forEach(result -> seen.merge(List.of(result.text("name"), hashOf(result)), result, (one, other) -> {
                    List<Long> holders = Stream.of(one, other)
                            .flatMap(each -> each.part("blob").list("holders", Long.class).stream())
                            .distinct()
                            .toList();
                    return one.with("blob", one.part("blob").with("holders", holders));
                }));
        return List.copyOf(seen.values());
    }

    private static Set<String> namesOf(List<Struct> results) {
        return results.stream().map(result -> result.text("name")).collect(Collectors.toCollection(HashSet::new));
    }

    private static boolean isConfirmed(Struct stop) {
        return !stop.text("error").startsWith(UNCONFIRMED);
    }

    private static String why(Struct stop) {
        return stop.text("error").substring(isConfirmed(stop) ? 0 : UNCONFIRMED.length());
    }
}
