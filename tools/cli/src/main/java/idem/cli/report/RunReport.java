package idem.cli.report;

import idem.cluster.client.RunInspection;
import idem.engine.insight.BlockedGroup;
import idem.engine.insight.ClassView;
import idem.engine.insight.CoreUsage;
import idem.engine.insight.ObjectSummary;
import idem.engine.insight.ObjectView;
import java.util.ArrayList;
import java.util.List;

/** What a running run is doing, for people and for scripts. Its length does not grow with the run's. */
public record RunReport(RunInspection run) {
    private static final int MOST_GROUPS = 10;
    private static final int MOST_OBJECTS = 5;

    List<String> lines() {
        Diagnosis diagnosis = Diagnosis.of(run);
        CoreUsage effort = run.effort();
        List<String> lines = new ArrayList<>(List.of(StatusReport.line(run.status())));
        diagnosis.troubles().forEach(trouble -> lines.add("  ! " + trouble));
        lines.add("  " + diagnosis.pace());
        lines.add("  " + Units.cores(effort.total()) + " of " + run.cores() + " cores are busy (objects "
                + Units.cores(effort.objects()) + ", messages " + Units.cores(effort.messages()) + ", checkpoints "
                + Units.cores(effort.checkpoints()) + ")");
        lines.add("  " + checkpointLine());
        ObjectSummary objects = run.objects();
        lines.addAll(classTable(objects.classes()).lines(MOST_GROUPS));
        lines.addAll(objectLines("BUSIEST", objects.busiest()));
        lines.addAll(waitTable(objects.blockedGroups()).lines(MOST_GROUPS));
        var awaited = new Table(">WAITING", "MOST OF ALL FOR");
        objects.commonCauses().stream()
                .limit(MOST_OBJECTS)
                .forEach(cause -> awaited.add(Units.count(cause.waiters()), cause.what()));
        lines.addAll(awaited.lines(MOST_OBJECTS));
        lines.addAll(objectLines("DEEPEST QUEUE", objects.deepest()));
        return lines;
    }

    private String checkpointLine() {
        boolean none = run.status().committedEpoch() == 0;
        if (run.checkpointAgeMs().isEmpty()) {
            return none ? "no checkpoint yet" : "the last checkpoint's age is unknown";
        }
        return (none ? "no checkpoint yet, after " : "the last checkpoint's age is ")
                + Units.seconds(run.checkpointAgeMs().getAsLong());
    }

    Json json() {
        Diagnosis diagnosis = Diagnosis.of(run);
        ObjectSummary objects = run.objects();
        return StatusReport.json(run.status())
                .put("troubles", diagnosis.troubles())
                .put("pace", diagnosis.pace())
                .put("shards", run.shards())
                .put("shards_seen", run.shardsSeen())
                .put("checkpoint_epoch", run.status().committedEpoch())
                .put(
                        "checkpoint_age_seconds",
                        run.checkpointAgeMs().isEmpty()
                                ? null
                                : run.checkpointAgeMs().getAsLong() / 1e3)
                .put("cores", run.cores())
                .put("busy_cores", json(run.effort()))
                .put("classes", objects.classes().stream().map(RunReport::json).toList())
                .put("busiest", objects.busiest().stream().map(RunReport::json).toList())
                .put("deepest", objects.deepest().stream().map(RunReport::json).toList())
                .put(
                        "stopped",
                        objects.blockedGroups().stream().map(RunReport::json).toList())
                .put(
                        "awaited",
                        objects.commonCauses().stream()
                                .map(cause ->
                                        new Json().put("what", cause.what()).put("waiters", cause.waiters()))
                                .toList());
    }

    public static Json json(CoreUsage effort) {
        return new Json()
                .put("objects", effort.objects())
                .put("messages", effort.messages())
                .put("checkpoints", effort.checkpoints());
    }

    private static Table classTable(List<ClassView> classes) {
        var table = new Table("CLASS", ">OBJECTS", ">CORES", ">SERVED", ">QUEUED", ">READY", ">WAITING", ">HALTED");
        classes.forEach(view -> table.add(
                view.type(),
                Units.count(view.objects()),
                Units.cores(view.cores()),
                Units.count(view.served()),
                Units.count(view.queued()),
                Units.count(view.ready()),
                Units.count(view.waiting()),
                Units.count(view.halted())));
        return table;
    }

    private static List<String> objectLines(String title, List<ObjectView> objects) {
        var table = new Table(title, "CLASS", ">CORES", ">SERVED", ">QUEUED", "NOW");
        objects.stream()
                .limit(MOST_OBJECTS)
                .forEach(object -> table.add(
                        object.name(),
                        object.type(),
                        Units.cores(object.cores()),
                        Units.count(object.served()),
                        Units.count(object.queued()),
                        object.describe()));
        return table.lines(MOST_OBJECTS);
    }

    private static Table waitTable(List<BlockedGroup> blockedGroups) {
        var table = new Table(">STOPPED", "CLASS", ">QUEUED", "SUCH AS");
        blockedGroups.forEach(blockedGroup -> table.add(
                Units.count(blockedGroup.objects()),
                blockedGroup.example().type(),
                Units.count(blockedGroup.queued()),
                blockedGroup.example().name() + " " + blockedGroup.example().describe()));
        return table;
    }

    private static Json json(ClassView view) {
        return new Json()
                .put("class", view.type())
                .put("objects", view.objects())
                .put("cores", view.cores())
                .put("served", view.served())
                .put("queued", view.queued())
                .put("ready", view.ready())
                .put("waiting", view.waiting())
                .put("halted", view.halted());
    }

    private static Json json(ObjectView object) {
        return new Json()
                .put("name", object.name())
                .put("class", object.type())
                .put("doing", StatusReport.word(object.doing()))
                .put("cause", object.cause())
                .put("location", object.location())
                .put("now", object.describe())
                .put("cores", object.cores())
                .put("served", object.served())
                .put("queued", object.queued());
    }

    private static Json json(BlockedGroup blockedGroup) {
        return new Json()
                .put("objects", blockedGroup.objects())
                .put("queued", blockedGroup.queued())
                .put("example", json(blockedGroup.example()));
    }
}
