package idem.cli.report;

import idem.engine.trace.CriticalPath;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the time on one critical path went, for people and for scripts. */
public record PathReport(CriticalPath path, NodeNames names) {
    private static final int ROWS_IN_SUMMARY = 5;
    private static final int ROWS_IN_FULL = 12;
    private static final int LONGEST_IN_FULL = 40;

    /** The spans of one kind that share a class, or a node. */
    private record Group(WaitKind kind, String name, long lengthUs, Span longest) {}

    /** Lists every span as it came, and then the sums. */
    public String inOrder() {
        List<String> lines = new ArrayList<>(List.of(heading()));
        lines.addAll(spanTable("WAIT", path.spans(), names).lines(Integer.MAX_VALUE));
        lines.addAll(kindTable(Integer.MAX_VALUE));
        return Table.text(lines);
    }

    public Json json() {
        Map<String, Double> byKind = new LinkedHashMap<>();
        kinds().forEach(kind -> byKind.put(StatusReport.word(kind.getKey()), kind.getValue() / 1e6));
        return new Json()
                .put("from_seconds", path.fromUs() / 1e6)
                .put("to_seconds", path.toUs() / 1e6)
                .put("seconds_by_kind", byKind)
                .put(
                        "spans",
                        path.spans().stream().map(span -> json(span, names)).toList());
    }

    List<String> summary() {
        List<String> lines = new ArrayList<>(List.of("", "  " + heading() + "; `idem trace` has all of it"));
        lines.addAll(kindTable(ROWS_IN_SUMMARY));
        lines.addAll(groupTables(ROWS_IN_SUMMARY));
        return lines;
    }

    List<String> inFull() {
        List<String> lines = new ArrayList<>(List.of(heading()));
        lines.addAll(kindTable(Integer.MAX_VALUE));
        lines.addAll(groupTables(ROWS_IN_FULL));
        List<Span> longest = path.longestFirst().stream().limit(LONGEST_IN_FULL).toList();
        lines.addAll(spanTable("LONGEST WAITS", longest, names).lines(LONGEST_IN_FULL));
        return lines;
    }

    static Json json(Span span, NodeNames names) {
        return new Json()
                .put("kind", StatusReport.word(span.kind()))
                .put("at_seconds", span.startUs() / 1e6)
                .put("until_seconds", span.endUs() / 1e6)
                .put("seconds", span.lengthUs() / 1e6)
                .put("class", span.type())
                .put("object", span.object())
                .put("node", span.node() == Span.NO_NODE ? null : span.node())
                .put("from_node", span.fromNode() == Span.NO_NODE ? null : span.fromNode())
                .put("where", names.placeOf(span));
    }

    private static Table spanTable(String title, List<Span> spans, NodeNames names) {
        var table = new Table(title, ">SECONDS", ">FROM", ">TO", "CLASS", "OBJECT", "WHERE");
        spans.forEach(span -> table.add(
                StatusReport.word(span.kind()),
                Units.exactSeconds(span.lengthUs()),
                Units.exactSeconds(span.startUs()),
                Units.exactSeconds(span.endUs()),
                span.type(),
                span.object(),
                names.placeOf(span)));
        return table;
    }

    private String heading() {
        return "the critical path from " + Units.exactSeconds(path.fromUs()) + " s to "
                + Units.exactSeconds(path.toUs()) + " s";
    }

    private Stream<Map.Entry<WaitKind, Long>> kinds() {
        return path.usByKind().entrySet().stream()
                .filter(kind -> kind.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    }

    private List<String> kindTable(int rows) {
        var table = new Table("BY KIND", ">SECONDS", ">SHARE", "WHILE");
        kinds().limit(rows)
                .forEach(kind -> table.add(
                        StatusReport.word(kind.getKey()),
                        Units.exactSeconds(kind.getValue()),
                        share(kind.getValue()),
                        kind.getKey().meaning()));
        return table.lines(rows);
    }

    private List<String> groupTables(int rows) {
        var classes = new Table("BY CLASS", "KIND", ">SECONDS", ">SHARE", "LONGEST IN");
        groups(Span::type).limit(rows).forEach(group -> add(group, classes));
        var nodes = new Table("BY NODE", "KIND", ">SECONDS", ">SHARE", "LONGEST IN");
        groups(span -> names.of(span.node())).limit(rows).forEach(group -> add(group, nodes));
        return Stream.concat(classes.lines(rows).stream(), nodes.lines(rows).stream())
                .toList();
    }

    private void add(Group group, Table table) {
        Span longest = group.longest;
        table.add(
                group.name,
                StatusReport.word(group.kind),
                Units.exactSeconds(group.lengthUs),
                share(group.lengthUs),
                longest.kind().isHop() ? "the hop from " + names.of(longest.fromNode()) : longest.object());
    }

    private Stream<Group> groups(Function<Span, String> name) {
        return path.longestFirst().stream()
                .map(span -> new Group(span.kind(), name.apply(span), span.lengthUs(), span))
                .filter(group -> !group.name.isEmpty())
                .collect(Collectors.toMap(
                        group -> List.of(group.kind, group.name),
                        group -> group,
                        (first, next) ->
                                new Group(first.kind, first.name, first.lengthUs + next.lengthUs, first.longest),
                        LinkedHashMap::new))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(Group::lengthUs).reversed());
    }

    private String share(long lengthUs) {
        return Units.percent((double) lengthUs / Math.max(1, path.lengthUs()));
    }
}
