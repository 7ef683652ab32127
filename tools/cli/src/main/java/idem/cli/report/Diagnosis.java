package idem.cli.report;

import idem.cluster.client.RunInspection;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Scheduling;
import idem.engine.insight.ClassView;
import idem.engine.insight.CoreActivity;
import idem.engine.insight.CoreUsage;
import idem.engine.insight.HostView;
import idem.engine.insight.ObjectActivity;
import idem.engine.insight.ObjectView;
import idem.engine.insight.UnresponsiveShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Says in a few sentences why a run is slow or stuck.
 *
 * @param troubles what is wrong, the gravest first
 * @param pace what limits the run as it is
 */
record Diagnosis(List<String> troubles, String pace) {
    /** Checkpoints usually commit every two or three seconds. */
    private static final long OLD_CHECKPOINT_MS = 20_000;

    private static final int MOST_OF_A_KIND = 3;
    private static final double MOSTLY_BUSY = 0.7;
    private static final int MUCH_DENIED_PERCENT = 20;
    private static final double HALF = 0.5;

    static Diagnosis of(RunInspection run) {
        List<String> troubles = new ArrayList<>(stuckShards(run));
        if (!run.status().blockedReason().isEmpty()) {
            troubles.addFirst(run.status().blockedReason());
        }
        if (run.shardsSeen() < run.shards()) {
            troubles.add((run.shards() - run.shardsSeen()) + " of " + run.shards()
                    + " shards did not answer, and the tables leave them out: they are starting, waiting for a core,"
                    + " or on a node that is silent");
        }
        run.objects().blockedGroups().stream()
                .filter(blockedGroup -> blockedGroup.example().doing() == ObjectActivity.HALTED)
                .limit(MOST_OF_A_KIND)
                .forEach(halted -> troubles.add(halted.example().name() + " "
                        + halted.example().describe()
                        + (halted.objects() > 1 ? " (" + Units.count(halted.objects()) + " halted there)" : "")
                        + "; the run will be reported as failed"));
        long full = run.hosts().values().stream().filter(HostView::backlogFull).count();
        if (full > 0) {
            troubles.add("objects are paused on " + full + " of " + run.hosts().size()
                    + " nodes until a checkpoint frees memory; larger heaps would pause them less");
        }
        long ageMs = run.checkpointAgeMs().orElse(0);
        if (ageMs > OLD_CHECKPOINT_MS) {
            troubles.add("no checkpoint has committed for " + Units.seconds(ageMs)
                    + ", so a failure now would repeat that much work");
        }
        return new Diagnosis(troubles, pace(run));
    }

    private static List<String> stuckShards(RunInspection run) {
        List<String> stuck = new ArrayList<>();
        run.hosts().forEach((node, host) -> {
            for (UnresponsiveShard silence : host.silent()) {
                CoreActivity coreActivity = silence.coreActivity();
                if (coreActivity != null && coreActivity.stage() == CoreActivity.Stage.OBJECTS) {
                    stuck.add(
                            coreActivity.object() + " has not let go of its core on " + node.address()
                                    + (silence.location().isEmpty() ? "" : ", at " + silence.location())
                                    + "; code in a constructor, or called by the JDK, can't be paused, and holds up checkpoints");
                }
            }
        });
        return stuck.stream().limit(MOST_OF_A_KIND).toList();
    }

    private static String pace(RunInspection run) {
        if (run.hosts().isEmpty()) {
            return "no node has reported on it yet";
        }
        Scheduling scheduling = run.status().scheduling();
        if (scheduling.rivals() > 0 && scheduling.deniedPercent() >= MUCH_DENIED_PERCENT) {
            return "limited by CPU: it shares the cores with " + QueueWords.otherRuns(scheduling.rivals())
                    + ", and gets " + (100 - scheduling.deniedPercent()) + "% of the time that it could use";
        }
        CoreUsage effort = run.effort();
        if (effort.checkpoints() > HALF * effort.total() && effort.total() > HALF) {
            return "checkpoints take " + Units.percent(effort.checkpoints() / effort.total())
                    + " of the time; state in primitive arrays is the cheapest to save";
        }
        List<ClassView> classes = run.objects().classes();
        if (effort.total() >= MOSTLY_BUSY * run.cores() && run.objects().total().ready() > 1) {
            return "limited by CPU, and " + classes.getFirst().type() + " takes the most ("
                    + Units.percent(classes.getFirst().cores() / effort.total()) + "); more cores should help";
        }
        for (ObjectView object : run.objects().busiest()) {
            if (object.cores() >= HALF) {
                return "limited by one object: " + object.name() + " is running " + Units.percent(object.cores())
                        + " of the time, and can't use more than one core";
            }
        }
        for (Map.Entry<NodeRecord, HostView> host : run.hosts().entrySet()) {
            if (host.getValue().effort().total()
                    >= MOSTLY_BUSY * host.getKey().who().cores()) {
                return "limited by CPU on some nodes, such as " + host.getKey().address();
            }
        }
        if (run.objects().total().waiting() == 0) {
            return "cores are often idle, and no object with work is waiting";
        }
        return "cores are often idle while objects wait for each other"
                + run.objects().commonCauses().stream()
                        .findFirst()
                        .map(most -> ", most of all for " + most.what())
                        .orElse("");
    }
}
