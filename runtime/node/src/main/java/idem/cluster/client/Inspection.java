package idem.cluster.client;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.engine.insight.HostView;
import idem.engine.run.Phase;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster, and what the nodes say of themselves. They are asked directly, so that looking puts
 * no load on the leader that grows with the cluster.
 *
 * @param answers of the live nodes that answered in time
 * @param runs those that were asked about and are running
 */
public record Inspection(ClusterStatus status, Map<NodeRecord, Reply.Inspected> answers, List<RunInspection> runs) {
    /** A node may itself wait a second for its shards. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(3);

    /** A new client must first shake hands with every node, on one thread. */
    private static final Duration PATIENCE_PER_NODE = Duration.ofMillis(20);

    static Inspection gather(ClusterStatus status, LongPredicate wanted, Calls calls) {
        List<RunStatus> running = status.runs().stream()
                .filter(run -> run.verdict() == Phase.RUNNING && wanted.test(run.id()))
                .toList();
        var request = new Request.Inspect(running.stream().map(RunStatus::id).toList());
        List<NodeRecord> live = status.liveProcesses();
        Duration patience = LEAST_PATIENCE.plus(PATIENCE_PER_NODE.multipliedBy(live.size()));
        Map<NodeRecord, Reply.Inspected> answers =
                ScatterGather.ask(calls, live, request, Reply.Inspected.class, patience);
        return new Inspection(
                status,
                answers,
                running.stream().map(run -> partsOf(run, answers)).toList());
    }

    /** Returns the answer of the process that runs a node's shards, or null unless all its processes answered. A server whose disk fails gives its own figures. */
    public Reply.@Nullable Inspected answerFor(NodeRecord node) {
        Reply.Inspected own = answers.get(node);
        Reply.Inspected computing = status.computingFor(node).map(answers::get).orElse(null);
        return own == null || computing == null
                ? null
                : own.processMetrics().diskUnwritable()
                        ? new Reply.Inspected(own.processMetrics(), computing.runs(), own.shortage())
                        : computing;
    }

    /** Says why, if a run waits because too many disks refuse what it stores. */
    public Optional<String> shortage() {
        return answers.values().stream()
                .map(Reply.Inspected::shortage)
                .filter(why -> !why.isEmpty())
                .findFirst();
    }

    private static RunInspection partsOf(RunStatus run, Map<NodeRecord, Reply.Inspected> answers) {
        Map<NodeRecord, HostView> hosts = new LinkedHashMap<>();
        answers.forEach((node, answer) -> {
            HostView host = answer.runs().get(run.id());
            if (host != null && host.shards() > 0) {
                hosts.put(node, host);
            }
        });
        return RunInspection.of(run, hosts);
    }
}
