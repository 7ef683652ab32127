package idem.cluster.client;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Puts one request to many nodes, a few at a time, since each may need a new connection. */
final class ScatterGather {
    private static final int AT_ONCE = 32;
    /** A silent node holds up the next for this long. */
    private static final long TURN_MS = 200;

    private ScatterGather() {}

    /** Returns the answers of the wanted kind that came in time. */
    static <R extends Reply> Map<NodeRecord, R> ask(
            Calls calls, List<NodeRecord> nodes, Request request, Class<R> wanted, Duration timeout) {
        return ask(calls, nodes, _ -> request, wanted, timeout);
    }

    /** Does the same, with a request of its own for each node. */
    static <R extends Reply> Map<NodeRecord, R> ask(
            Calls calls,
            List<NodeRecord> nodes,
            Function<NodeRecord, Request> request,
            Class<R> wanted,
            Duration timeout) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        List<CompletableFuture<Reply>> turns = new ArrayList<>();
        for (NodeRecord node : nodes) {
            if (turns.size() >= AT_ONCE) {
                turns.get(turns.size() - AT_ONCE).join();
            }
            replies.add(calls.send(node.address(), request.apply(node), timeout).exceptionally(_ -> new Reply.Done()));
            turns.add(replies.getLast().copy().completeOnTimeout(new Reply.Done(), TURN_MS, TimeUnit.MILLISECONDS));
        }
        Map<NodeRecord, R> answers = new LinkedHashMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            Reply reply = replies.get(i).join();
            if (wanted.isInstance(reply)) {
                answers.put(nodes.get(i), wanted.cast(reply));
            }
        }
        return answers;
    }
}
