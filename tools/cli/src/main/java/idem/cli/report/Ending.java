package idem.cli.report;

import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Traces;
import idem.verifier.outcome.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How a finished run ended, in a few lines however many of its objects halted or were left waiting. */
public record Ending(Outcome outcome) {
    private static final int MOST_OF_A_KIND = 5;

    /** Returns lines to append to the run's own. */
    public String text() {
        String totals = "objects: " + Units.count(outcome.objects()) + ", requests: " + Units.count(outcome.requests())
                + ", receipt: " + outcome.receipt();
        List<String> troubles = troubles();
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < troubles.size(); i++) {
            lines.add("! " + troubles.get(i));
            if (i < Math.min(MOST_OF_A_KIND, outcome.failures().size())) {
                lines.addAll(outcome.traces().ofHalted(outcome.failures().get(i).id()));
            }
        }
        outcome.thrown().describe().ifPresent(warning -> lines.add("! " + warning));
        lines.addAll(unexplainedThrow(outcome));
        lines.add(totals);
        return lines.stream()
                .map(line -> System.lineSeparator() + "  " + Table.printable(line))
                .collect(Collectors.joining());
    }

    private List<String> troubles() {
        return Stream.concat(
                        firstFew(
                                outcome.failures().stream()
                                        .map(Failure::describe)
                                        .toList(),
                                outcome.halted(),
                                "halted"),
                        firstFew(
                                outcome.waits().stream().map(Wait::describe).toList(),
                                outcome.leftWaiting(),
                                "were left waiting"))
                .toList();
    }

    public Json json() {
        return withThrown(
                new Json()
                        .put("objects", outcome.objects())
                        .put("requests", outcome.requests())
                        .put("receipt", outcome.receipt())
                        .put("troubles", troubles())
                        .put("traces", traces(outcome)),
                outcome.thrown());
    }

    /** Describes the earliest exception that failed a future, unless a halt's trace already follows one. */
    public static List<String> unexplainedThrow(Outcome outcome) {
        Traces traces = outcome.traces();
        boolean isExplained =
                traces.halts().stream().anyMatch(halt -> !halt.via().isEmpty());
        return isExplained || traces.thrown().isEmpty()
                ? List.of()
                : traces.describe(traces.thrown().getFirst());
    }

    /** Lists every trace that the run kept. */
    public static List<Json> traces(Outcome outcome) {
        Traces traces = outcome.traces();
        return Stream.concat(traces.halts().stream(), traces.thrown().stream())
                .map(trace -> new Json()
                        .put("halted", traces.halts().contains(trace))
                        .put("object", trace.site().object())
                        .put("request", trace.site().request())
                        .put("method", trace.site().during())
                        .put("sender", trace.site().sender())
                        .put("lines", traces.describe(trace)))
                .toList();
    }

    /** Adds to a command's answer what threw into futures. */
    public static Json withThrown(Json json, Thrown thrown) {
        return json.put("threw", thrown.count())
                .put("warnings", thrown.describe().stream().toList());
    }

    private static Stream<String> firstFew(List<String> lines, long count, String fate) {
        long more = count - MOST_OF_A_KIND;
        return Stream.concat(
                lines.stream().limit(MOST_OF_A_KIND),
                more > 0 ? Stream.of(Units.count(more) + " more " + fate) : Stream.empty());
    }
}
