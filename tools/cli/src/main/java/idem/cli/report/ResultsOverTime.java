package idem.cli.report;

import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import idem.engine.trace.WaitKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When a run's results were stored, and when it lost nodes. Times count from the run's start.
 *
 * @param saved how many results the run has, of which its trace may hold only the newest
 */
public record ResultsOverTime(int saved, RunTrace trace, NodeNames names) {
    public Json json() {
        List<Long> storedUs = trace.results().stream()
                .collect(Collectors.toMap(ResultTrace::name, ResultTrace::offeredUs, Math::min))
                .values()
                .stream()
                .sorted()
                .toList();
        int untraced = Math.max(0, saved - storedUs.size());
        List<Json> points = IntStream.range(0, storedUs.size())
                .mapToObj(i -> at(storedUs.get(i)).put("results", untraced + i + 1))
                .toList();
        return new Json().put("points", points).put("faults", points.isEmpty() ? List.of() : faults());
    }

    private List<Json> faults() {
        return (trace.losses().isEmpty() ? lossesThatResultsWaitedFor() : trace.losses().stream())
                .map(loss -> at(loss.timeUs()).put("node", names.of(loss.node())))
                .toList();
    }

    /** These are all that is known of a run whose losses were not recorded. */
    private Stream<RunTrace.Loss> lossesThatResultsWaitedFor() {
        Set<Integer> marked = new HashSet<>();
        return Stream.concat(
                        trace.wholePath().spans().stream()
                                .filter(span -> span.kind() == WaitKind.FAILOVER)
                                .map(span -> new RunTrace.Loss(span.node(), span.startUs())),
                        trace.results().stream()
                                .filter(result -> result.after() == WaitKind.FAILOVER)
                                .map(result -> new RunTrace.Loss(result.afterNode(), result.startUs())))
                .filter(loss -> marked.add(loss.node()));
    }

    private static Json at(long timeUs) {
        return new Json().put("ms", timeUs / 1000);
    }
}
