package idem.verifier.outcome;

import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The few traces that a run keeps. Which they are does not depend on the order in which they are added, so every shard
 * can keep its own few, and both executors end with the same.
 *
 * @param halts those of the halted objects with the lowest ids
 * @param thrown of the exceptions that failed a future, the earliest with each stack
 */
public record Traces(@Tag(1) List<Trace> halts, @Tag(2) List<Trace> thrown) {
    public static final Traces NONE = new Traces(List.of(), List.of());

    private static final int MOST_HALTS = 5;
    private static final int MOST_STACKS = 32;
    private static final String INDENT = "  ";

    private static final Comparator<Trace> EARLIEST_FIRST = Comparator.comparing(
            Trace::site,
            Comparator.comparingLong(ThrowSite::request)
                    .thenComparingLong(ThrowSite::id)
                    .thenComparing(ThrowSite::during));

    public static Traces ofHalt(Trace trace) {
        return new Traces(List.of(trace), List.of());
    }

    public static Traces ofFailedFuture(Trace trace) {
        return new Traces(List.of(), List.of(trace));
    }

    public Traces plus(Traces other) {
        List<Trace> distinct = new ArrayList<>();
        for (Trace trace : Stream.concat(thrown.stream(), other.thrown.stream())
                .sorted(EARLIEST_FIRST)
                .toList()) {
            if (distinct.size() < MOST_STACKS && distinct.stream().noneMatch(trace::hasStackOf)) {
                distinct.add(trace);
            }
        }
        return new Traces(
                Stream.concat(halts.stream(), other.halts.stream())
                        .sorted(Comparator.comparingLong(trace -> trace.site().id()))
                        .limit(MOST_HALTS)
                        .toList(),
                distinct);
    }

    /** Returns the lines that follow a halted object's in a report, or none if its trace was not kept. */
    public List<String> ofHalted(long id) {
        return halts.stream()
                .filter(trace -> trace.site().id() == id)
                .findAny()
                .map(this::describe)
                .orElse(List.of());
    }

    /** Describes a trace, and then each request that its failure came through. */
    public List<String> describe(Trace trace) {
        List<String> lines = new ArrayList<>();
        add(lines, "in " + trace.site().describe(), trace.lines());
        for (ThrowSite hop : trace.via()) {
            String heading = "which came from " + hop.describe();
            List<Trace> own =
                    thrown.stream().filter(kept -> kept.site().equals(hop)).toList();
            add(lines, heading, own.isEmpty() ? standIn(hop) : own.getFirst().lines());
        }
        return lines;
    }

    /** Until the table is full, a trace is dropped only if an earlier one of its method has its stack. So if there is just one, that has. */
    private List<String> standIn(ThrowSite hop) {
        List<Trace> candidates = thrown.stream()
                .filter(kept -> kept.site().during().equals(hop.during()))
                .toList();
        if (candidates.size() != 1 || thrown.size() == MOST_STACKS) {
            return List.of("its own stack was not kept; log it there with printStackTrace()");
        }
        Trace same = candidates.getFirst();
        List<String> lines = same.lines();
        lines.addFirst("its own stack was not kept; this is that of "
                + same.site().describe() + ", which had the same frames");
        return lines;
    }

    private static void add(List<String> lines, String heading, List<String> body) {
        lines.add(INDENT + heading);
        body.forEach(line -> lines.add(INDENT + INDENT + line));
    }
}
