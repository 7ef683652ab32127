package idem.cli.report;

import idem.engine.trace.Setback;
import idem.engine.trace.Span;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The slow nodes that a run did without, and the times for which its results were withheld. */
public record SetbackReport(List<Setback> setbacks, NodeNames names) {
    /** Lists the nodes that had most shards, and the longest times, first. */
    public List<String> lines(int rows) {
        var slow = new Table("SLOW NODES", ">FOUND AT", ">SHARDS TAKEN", ">SLOW FOR AT LEAST");
        of(Setback.Kind.SLOW_NODE)
                .sorted(Comparator.comparingInt(Setback::shards).reversed())
                .forEach(each -> slow.add(
                        names.of(each.node()),
                        Units.exactSeconds(each.fromUs()),
                        Units.count(each.shards()),
                        Units.exactSeconds(each.lengthUs())));
        var withheld = new Table("RESULTS WITHHELD", ">SECONDS", ">FROM", ">TO");
        of(Setback.Kind.WITHHELD)
                .sorted(Comparator.comparingLong(Setback::lengthUs).reversed())
                .forEach(each -> withheld.add(
                        "until replays had agreed",
                        Units.exactSeconds(each.lengthUs()),
                        Units.exactSeconds(each.fromUs()),
                        Units.exactSeconds(each.toUs())));
        return Stream.concat(slow.lines(rows).stream(), withheld.lines(rows).stream())
                .toList();
    }

    List<Json> json() {
        return setbacks.stream()
                .map(each -> new Json()
                        .put("kind", StatusReport.word(each.kind()))
                        .put("at_seconds", each.fromUs() / 1e6)
                        .put("until_seconds", each.toUs() / 1e6)
                        .put("node", each.node() == Span.NO_NODE ? null : each.node())
                        .put("where", names.of(each.node()))
                        .put("shards", each.shards()))
                .toList();
    }

    private Stream<Setback> of(Setback.Kind kind) {
        return setbacks.stream().filter(setback -> setback.kind() == kind);
    }
}
