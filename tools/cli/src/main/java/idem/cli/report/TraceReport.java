package idem.cli.report;

import idem.cluster.protocol.RunStatus;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Where a whole run's time went, for people and for scripts. */
public record TraceReport(RunStatus run, RunTrace trace, NodeNames names) {
    private static final int SAVES_LISTED = 5;
    private static final int SETBACKS_LISTED = 12;

    public String text() {
        List<String> lines = new ArrayList<>(List.of(StatusReport.line(run)));
        lines.addAll(new PathReport(trace.wholePath(), names).inFull());
        lines.addAll(new SetbackReport(trace.setbacks(), names).lines(SETBACKS_LISTED));
        // The run doesn't wait for a result to be saved, but its reader does.
        var saves = new Table("SLOWEST TO BE SAVED", ">SECONDS", ">AT", "WHERE");
        trace.results().stream()
                .sorted(Comparator.comparingLong(result -> -result.saving().lengthUs()))
                .limit(SAVES_LISTED)
                .forEach(result -> saves.add(
                        result.name(),
                        Units.exactSeconds(result.saving().lengthUs()),
                        Units.exactSeconds(result.publishedUs()),
                        names.of(result.node())));
        lines.addAll(saves.lines(SAVES_LISTED));
        return Table.text(lines);
    }

    public Json json() {
        return StatusReport.json(run)
                .put("critical_path", new PathReport(trace.wholePath(), names).json())
                .put("setbacks", new SetbackReport(trace.setbacks(), names).json())
                .put("traced", trace.results().stream().map(TraceReport::json).toList());
    }

    private static Json json(ResultTrace result) {
        return new Json()
                .put("name", result.name())
                .put("published_seconds", result.publishedUs() / 1e6)
                .put("offered_seconds", result.offeredUs() / 1e6);
    }
}
