package idem.cli.report;

import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import idem.engine.trace.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * A trace in the JSON of the Trace Event Format, which Perfetto opens. The run's critical path is on one track, and again
 * on a track for each node. Each result has its own waits, on the first track that is free at the time.
 */
public final class PerfettoTrace {
    private static final int PATH = 1;
    private static final int RESULTS = 2;
    private static final int NODES = 3;
    private static final int MOST_TRACKS = 100_000_000;

    private final NodeNames names;
    private final List<Json> events = new ArrayList<>();

    public PerfettoTrace(RunTrace trace, NodeNames names) {
        this.names = names;
        name("process_name", PATH, 0, "the critical path");
        name("process_name", RESULTS, 0, "each result");
        name("process_name", NODES, 0, "the critical path, by node");
        addPath(trace.wholePath().spans());
        addResults(trace.results());
    }

    public Json json() {
        return new Json().put("displayTimeUnit", "ms").put("traceEvents", events);
    }

    private void addPath(List<Span> spans) {
        spans.forEach(span -> add(PATH, 1, span));
        List<Span> placed =
                spans.stream().filter(span -> span.node() != Span.NO_NODE).toList();
        placed.forEach(span -> add(NODES, trackOf(span.node()), span));
        placed.stream()
                .map(Span::node)
                .distinct()
                .forEach(node -> name("thread_name", NODES, trackOf(node), names.of(node)));
    }

    private void addResults(List<ResultTrace> results) {
        List<Long> freeUs = new ArrayList<>();
        for (ResultTrace result : results) {
            int track = 0;
            while (track < freeUs.size() && freeUs.get(track) > result.startUs()) {
                track++;
            }
            if (track == freeUs.size()) {
                freeUs.add(0L);
            }
            freeUs.set(track, result.offeredUs());
            events.add(slice(RESULTS, track + 1, result.name(), result.startUs(), result.offeredUs()));
            for (Span span : result.spans()) {
                add(RESULTS, track + 1, span);
            }
            add(RESULTS, track + 1, result.saving());
        }
    }

    private void add(int group, int track, Span span) {
        String kind = StatusReport.word(span.kind());
        events.add(slice(group, track, (kind + " " + span.type()).strip(), span.startUs(), span.endUs())
                .put("cat", kind)
                .put("args", PathReport.json(span, names)));
    }

    private void name(String what, int group, int track, String name) {
        events.add(event("M", group, track, what).put("args", new Json().put("name", name)));
    }

    private static int trackOf(int node) {
        return node + 1;
    }

    private static Json slice(int group, int track, String name, long fromUs, long toUs) {
        return event("X", group, track, name).put("ts", fromUs).put("dur", toUs - fromUs);
    }

    /** Perfetto takes a track for a thread, whose number no other process may use. */
    private static Json event(String phase, int group, int track, String name) {
        return new Json()
                .put("ph", phase)
                .put("pid", group)
                .put("tid", group * MOST_TRACKS + track)
                .put("name", name);
    }
}
