package idem.cli.report;

import idem.cluster.client.Inspection;
import idem.cluster.client.RunInspection;
import idem.cluster.ledger.Builds;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.Reuse;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Build;
import idem.engine.run.Phase;
import idem.engine.trace.RunTrace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * A cluster's status, for people and for scripts.
 *
 * @param runs those to report on
 * @param traces of those running runs whose latest waits are to be shown, by number
 */
public record StatusReport(Inspection inspection, List<RunStatus> runs, Map<Long, RunTrace> traces) {
    private static final int MOST_NODES_LISTED = 12;
    private static final int MOST_STOPPED_RUNS_LISTED = 10;
    private static final int MOST_QUEUED_RUNS_LISTED = 10;
    private static final int RESULTS_TRACED = 20;
    private static final int SETBACKS_LISTED = 3;

    public String text() {
        ClusterStatus status = inspection.status();
        List<NodeReport> nodes = nodes().filter(
                        report -> !report.node().standing().isRetired())
                .sorted(NodeReport.MOST_NOTABLE_FIRST)
                .toList();
        List<String> lines = new ArrayList<>();
        lines.add(status.live().size() + " of " + nodes.size() + " nodes are live"
                + (status.groupIsWhole() ? "" : "; the control group is short of a voter, or changing"));
        Map<String, Long> builds = Builds.count(status.nodes());
        if (builds.size() > 1) {
            builds.forEach((build, count) ->
                    lines.add("! " + count + " of them " + (count == 1 ? "has" : "have") + " the build " + build));
        }
        CopyStatus copies = status.copies();
        if (copies.underReplicated() > 0) {
            lines.add("! " + copies.underReplicated() + " saved files are short of copies, and are being copied;"
                    + " stop no more nodes until this line has gone");
        }
        runs.stream()
                .filter(run -> copies.unreachable(run.id()) > 0)
                .forEach(run -> lines.add("! " + copies.unreachable(run.id()) + " of the " + run.results()
                        + " results of run " + run.id() + " are unreachable, since no live node has a copy;"
                        + " start the nodes that are down, or run the program again"));
        if (status.deletionsAreSuspended()) {
            lines.add("! " + Deletions.WHILE_SUSPENDED);
        }
        status.doubtAboutHolds()
                .ifPresent(doubt ->
                        lines.add("! " + doubt + "; `idem retention` shows the holds, and how to confirm them"));
        if (!status.doubtfullyHeld().isEmpty()) {
            lines.add(
                    "! " + status.doubtfullyHeld().size()
                            + " runs have holds of an earlier version, which may have been released; `idem retention` lists them");
        }
        long full = nodes.stream().filter(NodeReport::hasFullDisk).count();
        if (full > 0) {
            lines.add("! " + full + " of " + nodes.size()
                    + " disks are full; while too few have room, runs wait and new ones are refused");
        }
        long failing = nodes.stream().filter(NodeReport::hasFailingDisk).count();
        if (failing > 0) {
            lines.add("! " + failing + " of " + nodes.size()
                    + " disks fail to store, so results may be short of copies; see those nodes' logs");
        }
        inspection.shortage().ifPresent(why -> lines.add("! a run is waiting: " + Table.printable(why)));
        lines.addAll(NodeReport.table(nodes).lines(MOST_NODES_LISTED));
        List<RunStatus> stopped =
                runs.stream().filter(run -> run.phase() != Phase.RUNNING).toList();
        if (!stopped.isEmpty()) {
            lines.add("");
        }
        stopped.stream()
                .skip(Math.max(0, stopped.size() - MOST_STOPPED_RUNS_LISTED))
                .forEach(run -> lines.add(line(run)));
        List<RunStatus> queued = runs.stream()
                .filter(RunStatus::isQueued)
                .sorted(Comparator.comparingInt(RunStatus::placeInQueue))
                .toList();
        if (!queued.isEmpty()) {
            lines.add("");
        }
        queued.stream().limit(MOST_QUEUED_RUNS_LISTED).forEach(run -> lines.add(line(run)));
        if (queued.size() > MOST_QUEUED_RUNS_LISTED) {
            lines.add("and " + (queued.size() - MOST_QUEUED_RUNS_LISTED) + " more in the queue");
        }
        for (RunInspection run : inspection.runs()) {
            lines.add("");
            lines.addAll(new RunReport(run).lines());
            latestWaits(run).ifPresent(waits -> lines.addAll(waits.summary()));
            lines.addAll(setbacksOf(run).lines(SETBACKS_LISTED));
        }
        return Table.text(lines);
    }

    public Json json() {
        return new Json()
                .put("leader", inspection.status().leader().address())
                .put("settled", inspection.status().settled())
                .put("under_replicated", inspection.status().copies().underReplicated())
                .put("forgotten_runs", inspection.status().forgotten())
                .put("partly_forgotten_runs", inspection.status().behind())
                .put("deletions_suspended", inspection.status().deletionsAreSuspended())
                .put("retention_spares_up_to", inspection.status().doubtedUpTo())
                .put("shortage", inspection.shortage().orElse(""))
                .put("nodes", nodes().map(NodeReport::json).toList())
                .put(
                        "runs",
                        runs.stream()
                                .map(run -> jsonInDetail(run)
                                        .put(
                                                "unreachable_results",
                                                inspection.status().copies().unreachable(run.id())))
                                .toList());
    }

    public static String line(RunStatus run) {
        String progress = run.isQueued()
                ? "place: " + run.placeInQueue() + ", "
                : run.phase() == Phase.RUNNING
                        ? String.format(
                                Locale.ROOT,
                                "%sobjects: %,d, requests: %,d, ",
                                Units.bar(run.progress().steps()),
                                run.progress().objects(),
                                run.progress().requests())
                        : "";
        String remark = run.isQueued() ? QueueWords.whyQueued(run) : Table.printable(run.error());
        return String.format(
                Locale.ROOT,
                "run %d, %s: %s (%sresults: %,d%s, recoveries: %d%s%s%s%s)%s",
                run.id(),
                Table.printable(run.origin().title()),
                word(run.verdict()),
                progress,
                run.results(),
                run.unconfirmed().isEmpty()
                        ? ""
                        : ", of which unconfirmed: " + run.unconfirmed().size(),
                run.recoveries(),
                run.origin().booking().reuse().isGranted()
                        ? ", base: run " + run.origin().booking().reuse().baseNumber()
                        : "",
                run.requeues() == 0 ? "" : ", stopped for lack of memory: " + run.requeues(),
                run.scheduling().suspensions() == 0
                        ? ""
                        : ", suspended: " + run.scheduling().suspensions(),
                run.origin().earlierBuilds().isEmpty()
                        ? ""
                        : ", started again on " + run.origin().buildId(),
                remark.isEmpty() ? "" : ": " + remark);
    }

    /** Only a running run has live counts. Those of a finished one are in its {@link Ending}. */
    public static Json json(RunStatus run) {
        Reuse reuse = run.origin().booking().reuse();
        Json json = new Json()
                .put("run", run.id())
                .put("identity", run.identity())
                .put("name", run.origin().title())
                .put("program", run.origin().name())
                .put("key", run.origin().booking().key())
                .put("submitter", run.origin().submitter())
                .put("priority", run.origin().booking().priority())
                .put("phase", word(run.verdict()))
                .put("place_in_queue", run.isQueued() ? run.placeInQueue() : null)
                .put("why_queued", QueueWords.whyQueued(run))
                .put("trial", run.scheduling().isTrial())
                .put("requeues", run.requeues())
                .put("suspensions", run.scheduling().suspensions())
                .put("hold", run.hold())
                .put("base", reuse.isGranted() ? reuse.base() : null)
                .put("input_from", run.origin().booking().notes().fromRuns())
                .put("build", run.origin().buildId())
                .put(
                        "earlier_builds",
                        run.origin().earlierBuilds().stream()
                                .map(earlier -> new Json()
                                        .put("build", Build.idOf(earlier.build()))
                                        .put("results", earlier.results()))
                                .toList())
                .put("submitted_ms", run.origin().submittedAtMillis());
        if (run.phase() == Phase.RUNNING) {
            OptionalDouble done = run.progress().steps().share();
            json.put("progress", done.isPresent() ? done.getAsDouble() : null)
                    .put("objects", run.progress().objects())
                    .put("requests", run.progress().requests())
                    .put(
                            "allotted_nodes",
                            run.scheduling().allotted() == 0
                                    ? null
                                    : run.scheduling().allotted());
        }
        if (!run.unconfirmed().isEmpty()) {
            json.put("unconfirmed_results", run.unconfirmed().size());
        }
        return json.put("results", run.results())
                .put("recoveries", run.recoveries())
                .put("error", run.error());
    }

    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private Stream<NodeReport> nodes() {
        return inspection.status().nodes().stream().map(node -> NodeReport.of(node, inspection));
    }

    private Optional<PathReport> latestWaits(RunInspection run) {
        return Optional.ofNullable(traces.get(run.status().id()))
                .filter(trace -> !trace.results().isEmpty())
                .map(trace -> new PathReport(trace.pathOfLatest(RESULTS_TRACED), new NodeNames(inspection.status())));
    }

    private SetbackReport setbacksOf(RunInspection run) {
        return new SetbackReport(
                traces.getOrDefault(run.status().id(), RunTrace.EMPTY).setbacks(), new NodeNames(inspection.status()));
    }

    private Json jsonInDetail(RunStatus run) {
        return inspection.runs().stream()
                .filter(running -> running.status().id() == run.id())
                .findAny()
                .map(running -> new RunReport(running)
                        .json()
                        .put(
                                "critical_path",
                                latestWaits(running).map(PathReport::json).orElse(null))
                        .put("setbacks", setbacksOf(running).json()))
                .orElseGet(() -> json(run));
    }
}
