package idem.cli.dashboard;

import idem.cluster.client.Inspection;
import idem.cluster.client.RunInspection;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.node.NodeCondition;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.ProcessMetrics;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.insight.ClassView;
import idem.engine.run.Phase;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;

/**
 * One sight of a cluster, for Prometheus. Each scrape fills a new registry, so that the series of a node or a run end
 * when it does. Labels are nodes, runs and classes; never objects, of which there may be millions.
 */
public final class Metrics {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    private Metrics() {}

    /** A cluster is {@code stale} if it is known to have forgotten runs or results. */
    public static Response of(Lookout.Sight sight, boolean stale) {
        var metrics = new Metrics();
        boolean up = sight.error().isEmpty();
        metrics.gauge("up", "Whether the cluster has a leader that answers", Tags.empty(), up ? 1 : 0);
        if (up) {
            metrics.gauge("control.stale", "Whether it has forgotten runs or results", Tags.empty(), stale ? 1 : 0);
            metrics.addCluster(sight.inspection());
        }
        return metrics.scrape();
    }

    /** What one node says of itself. Prometheus labels it by where it was scraped. */
    static Response of(NodeCondition node) {
        var metrics = new Metrics();
        metrics.gauge(
                "node.ready",
                "Whether the node can take work",
                Tags.empty(),
                node.whyNotReady().isEmpty() ? 1 : 0);
        node.metrics().ifPresent(processMetrics -> metrics.addProcessMetrics(Tags.empty(), processMetrics));
        return metrics.scrape();
    }

    private Response scrape() {
        String text = registry.scrape();
        registry.close();
        return Response.ok("text/plain; version=0.0.4; charset=utf-8", text);
    }

    private void addCluster(Inspection inspection) {
        boolean settled = inspection.status().settled();
        gauge("control.settled", "Whether every voter is serving, and has its copies", Tags.empty(), settled ? 1 : 0);
        CopyStatus copies = inspection.status().copies();
        gauge("results.unreachable", "Saved results with no copy on a live node", Tags.empty(), copies.unreachable());
        gauge("blobs.underreplicated", "Saved files that are short of copies", Tags.empty(), copies.underReplicated());
        for (NodeRecord node : inspection.status().nodes()) {
            if (!node.standing().isRetired()) {
                Tags tags = Tags.of("node", node.address().toString());
                Reply.Inspected answer = inspection.answerFor(node);
                gauge("node.up", "Whether the node is live and answers", tags, answer == null ? 0 : 1);
                gauge("node.draining", "Whether the node is draining", tags, node.draining() ? 1 : 0);
                if (answer != null) {
                    addProcessMetrics(tags, answer.processMetrics());
                }
            }
        }
        for (Phase phase : Phase.values()) {
            long runs = inspection.status().runs().stream()
                    .filter(run -> run.verdict() == phase)
                    .count();
            gauge("runs", "Runs in each phase", Tags.of("phase", phase.name().toLowerCase(Locale.ROOT)), runs);
        }
        inspection.runs().forEach(this::addRun);
    }

    private void addProcessMetrics(Tags tags, ProcessMetrics processMetrics) {
        gauge("node.heap.used.bytes", "Heap in use, garbage included", tags, processMetrics.heapUsedBytes());
        gauge("node.heap.max.bytes", "The heap's limit", tags, processMetrics.heapMaxBytes());
        gauge("node.disk.free.bytes", "Free space under the data folder", tags, processMetrics.diskFreeBytes());
        counter("node.gc.seconds", "Time spent collecting garbage", tags, processMetrics.gcMs() / 1e3);
        counter("node.sent.bytes", "Bytes sent to other processes", tags, processMetrics.sentBytes());
        counter("node.received.bytes", "Bytes received from other processes", tags, processMetrics.receivedBytes());
    }

    private void addRun(RunInspection run) {
        RunStatus status = run.status();
        Tags tags = Tags.of(
                "run", Long.toString(status.id()), "program", status.origin().name());
        gauge("run.objects", "Objects made", tags, status.progress().objects());
        gauge(
                "run.requests",
                "Requests served; it steps back at a recovery",
                tags,
                status.progress().requests());
        counter("run.results", "Results saved", tags, status.results());
        counter("run.recoveries", "Times that shards were started again after a loss", tags, status.recoveries());
        run.checkpointAgeMs()
                .ifPresent(ageMs ->
                        gauge("run.checkpoint.age.seconds", "Time since a checkpoint committed", tags, ageMs / 1e3));
        gauge("run.silent.shards", "Shards that did not answer", tags, run.shards() - run.shardsSeen());
        gauge("run.busy.cores", "Cores kept busy lately", tags, run.effort().total());
        for (ClassView view : run.objects().classes()) {
            Tags ofClass = tags.and("class", view.type());
            gauge("class.objects", "Living objects", ofClass, view.objects());
            gauge("class.busy.cores", "Cores kept busy lately", ofClass, view.cores());
            gauge("class.queued.requests", "Requests not yet begun", ofClass, view.queued());
            gauge("class.waiting.objects", "Objects waiting for a future, sender or credit", ofClass, view.waiting());
            gauge("class.halted.objects", "Objects halted by an exception", ofClass, view.halted());
        }
    }

    private void gauge(String name, String help, Tags tags, Number value) {
        Gauge.builder("idem." + name, () -> value).description(help).tags(tags).register(registry);
    }

    private void counter(String name, String help, Tags tags, Number total) {
        Counter.builder("idem." + name)
                .description(help)
                .tags(tags)
                .register(registry)
                .increment(total.doubleValue());
    }
}
