package idem.cli.report;

import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import idem.engine.trace.Span;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A trace in the JSON of the Trace Event Format, which Perfetto opens. The run's critical path is on one track, and again
 * on a track for each node. The results take turns on a few more, each with its own waits.
 */
public final class PerfettoTrace {
    private static final byte[] BEGINNING = "{\"displayTimeUnit\"".getBytes(StandardCharsets.US_ASCII);
    private static final int PATH = 1;
    private static final int RESULTS = 2;
    private static final int NODES = 3;
    private static final int RESULT_TRACKS = 4;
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

    /** Says whether a file is empty, or begins as a trace does. */
    public static boolean mayReplace(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] beginning = in.readNBytes(BEGINNING.length);
            return beginning.length == 0 || Arrays.equals(beginning, BEGINNING);
        }
    }

    public Json json() {
        return new Json().put("displayTimeUnit", "ms").put("traceEvents", events);
    }

    private void addPath(List<Span> spans) {
        add(PATH, 1, spans);
        Map<Integer, List<Span>> byNode =
                spans.stream().filter(span -> span.node() != Span.NO_NODE).collect(Collectors.groupingBy(Span::node));
        byNode.forEach((node, there) -> {
            name("thread_name", NODES, node + 1, names.of(node));
            add(NODES, node + 1, there);
        });
    }

    /** Where no result waits for another, every chain goes back to the start, so only its end is drawn. */
    private void addResults(List<ResultTrace> results) {
        long[] freeUs = new long[RESULT_TRACKS];
        for (int i = 0; i < results.size(); i++) {
            ResultTrace result = results.get(i);
            int track = i % RESULT_TRACKS;
            long fromUs = Math.max(result.startUs(), freeUs[track]);
            freeUs[track] = result.publishedUs();
            events.add(slice(RESULTS, track + 1, result.name(), fromUs, result.publishedUs())
                    .put(
                            "args",
                            new Json().put("saving_seconds", result.saving().lengthUs() / 1e6)));
            add(
                    RESULTS,
                    track + 1,
                    result.spans().stream()
                            .map(span -> span.within(fromUs, result.publishedUs()))
                            .filter(span -> span.lengthUs() > 0)
                            .toList());
        }
    }

    /** Slices may not overlap, so the spans of one stay are drawn one after another. */
    private void add(int group, int track, List<Span> spans) {
        long endUs = 0;
        for (Span span : spans) {
            long fromUs = Math.max(endUs, span.startUs());
            endUs = Math.max(fromUs, Math.min(fromUs + span.lengthUs(), span.endUs()));
            String kind = StatusReport.word(span.kind());
            events.add(slice(group, track, (kind + " " + span.type()).strip(), fromUs, endUs)
                    .put("cat", kind)
                    .put("args", PathReport.json(span, names)));
        }
    }

    private void name(String what, int group, int track, String name) {
        events.add(event("M", group, track, what).put("args", new Json().put("name", name)));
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
