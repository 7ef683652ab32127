package idem.engine.trace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Where all the time between two moments went, on the way to one result.
 *
 * @param spans in order
 * @param briefUs the time that is in no span
 */
public record CriticalPath(long fromUs, long toUs, List<Span> spans, Map<WaitKind, Long> briefUs) {
    /** Follows the last of {@code traces}, which are in the order published, back through the others. */
    static CriticalPath of(List<ResultTrace> traces, List<RunTrace.Loss> losses, long fromUs) {
        List<Span> spans = new ArrayList<>();
        Map<WaitKind, Long> briefUs = new EnumMap<>(WaitKind.class);
        long untilUs = traces.getLast().publishedUs();
        for (int i = traces.size() - 1; i >= 0 && untilUs > fromUs; ) {
            ResultTrace trace = traces.get(i);
            long firstUs = Math.max(fromUs, trace.startUs());
            long unnamedUs = untilUs - firstUs;
            for (Span span : trace.spans().reversed()) {
                spans.add(span.within(firstUs, untilUs));
                unnamedUs -= Math.max(0, spans.getLast().lengthUs());
            }
            // If only part of a trace is on the path, its brief waits fill what its spans leave of that part.
            long allBriefUs =
                    trace.briefUs().values().stream().mapToLong(us -> us).sum();
            double share = (double) Math.max(0, unnamedUs) / Math.max(1, allBriefUs);
            trace.briefUs().forEach((kind, us) -> briefUs.merge(kind, Math.round(share * us), Long::sum));

            i = predecessor(traces, i);
            long gapEndUs = Math.min(untilUs, trace.startUs());
            untilUs = Math.min(gapEndUs, i < 0 ? 0 : traces.get(i).publishedUs());
            long gapStartUs = Math.max(fromUs, untilUs);
            long aliveUntilUs = Math.max(gapStartUs, Math.min(gapEndUs, lastSignOfLifeUs(trace, losses)));
            spans.add(Span.unnamed(trace.after(), trace.afterNode(), aliveUntilUs, gapEndUs));
            spans.add(Span.unnamed(WaitKind.LOST_TRACE, trace.afterNode(), gapStartUs, aliveUntilUs));
        }
        spans.removeIf(span -> span.lengthUs() <= 0);
        return new CriticalPath(fromUs, traces.getLast().publishedUs(), List.copyOf(spans.reversed()), briefUs);
    }

    static CriticalPath lastLegOf(List<ResultTrace> traces, List<RunTrace.Loss> losses) {
        int before = predecessor(traces, traces.size() - 1);
        long startUs = traces.getLast().startUs();
        return of(
                traces,
                losses,
                before < 0 ? 0 : Math.min(startUs, traces.get(before).publishedUs()));
    }

    public long lengthUs() {
        return toUs - fromUs;
    }

    public Map<WaitKind, Long> usByKind() {
        Map<WaitKind, Long> sums = new EnumMap<>(WaitKind.class);
        sums.putAll(briefUs);
        spans.forEach(span -> sums.merge(span.kind(), span.lengthUs(), Long::sum));
        return sums;
    }

    public List<Span> longestFirst() {
        return spans.stream()
                .sorted(Comparator.comparingLong(Span::lengthUs).reversed())
                .toList();
    }

    /** Returns one trace that stands for this path, which must lead from the start to {@code last}. */
    ResultTrace summary(ResultTrace last, int mostSpans) {
        List<Span> kept = longestFirst().stream()
                .limit(mostSpans)
                .sorted(Comparator.comparingLong(Span::startUs))
                .toList();
        Map<WaitKind, Long> restUs = usByKind();
        kept.forEach(span -> restUs.merge(span.kind(), -span.lengthUs(), Long::sum));
        return new ResultTrace(
                last.name(), WaitKind.START, Span.NO_NODE, 0, kept, restUs, last.node(), toUs, last.offeredUs());
    }

    /** Results that a lost node had published, but not saved, took their traces with them. That time was no failover. */
    private static long lastSignOfLifeUs(ResultTrace trace, List<RunTrace.Loss> losses) {
        return losses.stream()
                .filter(loss -> trace.after() == WaitKind.FAILOVER && loss.node() == trace.afterNode())
                .mapToLong(RunTrace.Loss::heardUs)
                .filter(heardUs -> heardUs < trace.startUs())
                .max()
                .orElse(0);
    }

    /**
     * Returns the result that a chain began at; for one that began at a birth, the last result before that; or -1. A
     * result that has been dropped is found in the summary that stands for it.
     */
    private static int predecessor(List<ResultTrace> traces, int index) {
        ResultTrace trace = traces.get(index);
        for (int i = index - 1; i >= 0; i--) {
            if (traces.get(i).publishedUs() <= trace.startUs()) {
                return i;
            }
        }
        return index > 0 && trace.after() != WaitKind.START ? 0 : -1;
    }
}
