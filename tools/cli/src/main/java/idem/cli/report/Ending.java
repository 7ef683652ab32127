package idem.cli.report;

import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Wait;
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
        Stream<String> remarks = Stream.concat(troubles().stream(), outcome.thrown().describe().stream());
        return Stream.concat(remarks.map(remark -> "! " + remark), Stream.of(totals))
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
                        .put("troubles", troubles()),
                outcome.thrown());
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
