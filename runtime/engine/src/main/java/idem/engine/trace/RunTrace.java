package idem.engine.trace;

import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The traces of a run's results, which the control group keeps.
 *
 * @param results in the order published. One that a replay published again is here twice, since later results may have
 *     waited for that. When there are too many, the first stands for all that were dropped.
 * @param losses the latest nodes that were lost with shards of the run, whether or not any result waited for them
 * @param setbacks the latest, in the order in which they were last noted
 */
public record RunTrace(
        @Tag(1) List<ResultTrace> results,
        @Tag(2) List<Loss> losses,
        @Tag(3) List<Setback> setbacks) {
    public static final RunTrace EMPTY = new RunTrace(List.of(), List.of(), List.of());

    static final int MOST_RESULTS = 1024;
    private static final int SPANS_KEPT_OF_DROPPED = 64;

    /** Of losses, and of setbacks. */
    private static final int MOST_EVENTS = 256;

    /**
     * A node that was lost, and about when, by the {@link RunClock}.
     *
     * @param heardUs when the coordinator had last heard from it, or 0 if that is not known
     */
    public record Loss(
            @Tag(1) int node, @Tag(2) long timeUs, @Tag(3) long heardUs) {
        public Loss(int node, long timeUs) {
            this(node, timeUs, 0);
        }
    }

    public RunTrace withLosses(List<Loss> more) {
        return new RunTrace(results, latestOf(losses.stream(), more), setbacks);
    }

    /** Adds setbacks, in place of what was known of them. */
    public RunTrace withSetbacks(List<Setback> more) {
        return new RunTrace(
                results,
                losses,
                latestOf(setbacks.stream().filter(known -> more.stream().noneMatch(known::isSameAs)), more));
    }

    /** Adds those that it doesn't have. */
    public RunTrace with(List<ResultTrace> offered) {
        List<ResultTrace> next = new ArrayList<>(results);
        Set<List<Object>> known = results.stream().map(RunTrace::keyOf).collect(Collectors.toSet());
        offered.stream().filter(trace -> !known.contains(keyOf(trace))).forEach(next::add);
        next.sort(Comparator.comparingLong(ResultTrace::publishedUs));
        if (next.size() > MOST_RESULTS) {
            List<ResultTrace> older = next.subList(0, next.size() - MOST_RESULTS / 2);
            ResultTrace summary = CriticalPath.of(older, losses, 0).summary(older.getLast(), SPANS_KEPT_OF_DROPPED);
            older.clear();
            next.addFirst(summary);
        }
        return new RunTrace(next, losses, setbacks);
    }

    /** Returns the path from the start to the last result, which there must be. */
    public CriticalPath wholePath() {
        return CriticalPath.of(results, losses, 0);
    }

    /** Returns the part of {@link #wholePath} in which the last {@code count} results were published. */
    public CriticalPath pathOfLatest(int count) {
        int before = results.size() - count - 1;
        return CriticalPath.of(
                results, losses, before < 0 ? 0 : results.get(before).publishedUs());
    }

    /** Returns the path of a result, back to the last other result that it waited for. */
    public Optional<CriticalPath> pathOf(String name) {
        for (int i = 0; i < results.size(); i++) {
            if (results.get(i).name().equals(name)) {
                return Optional.of(CriticalPath.lastLegOf(results.subList(0, i + 1), losses));
            }
        }
        return Optional.empty();
    }

    private static <T> List<T> latestOf(Stream<T> known, List<T> more) {
        List<T> all = Stream.concat(known, more.stream()).toList();
        return all.subList(Math.max(0, all.size() - MOST_EVENTS), all.size());
    }

    private static List<Object> keyOf(ResultTrace trace) {
        return List.of(trace.publishedUs(), trace.name());
    }
}
