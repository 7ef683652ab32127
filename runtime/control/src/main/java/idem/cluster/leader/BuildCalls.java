package idem.cluster.leader;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Has nodes of other builds do what the leader's own can't. Only the control thread may call it. */
record BuildCalls(Term term, Calls calls) {

    /**
     * Asks until the node has done the work, and completes on the control thread. It fails if the node is lost first, or the
     * term ends. Cancelling it ends the asking, and so the work.
     */
    CompletableFuture<Reply> ask(NodeRecord node, Request.ForBuild request) {
        var answer = new CompletableFuture<Reply>();
        poll(node, request, answer);
        return answer;
    }

    private void poll(NodeRecord node, Request.ForBuild request, CompletableFuture<Reply> answer) {
        if (!isLive(node) || term.voter().leadingTerm() != term.leader().term()) {
            answer.completeExceptionally(new IOException(node + " or the leader was lost before the work was done"));
        }
        if (answer.isDone()) {
            return;
        }
        var _ = calls.send(node.address(), request, Timeouts.ANSWER)
                .whenCompleteAsync(
                        (reply, _) -> {
                            if (reply == null || reply instanceof Reply.NotYet) {
                                term.loop().after(Timeouts.RETRY, () -> poll(node, request, answer));
                            } else {
                                answer.complete(reply);
                            }
                        },
                        term.loop());
    }

    private boolean isLive(NodeRecord node) {
        return term.ledger()
                .roster()
                .disk(node.disk())
                .filter(now -> now.node() == node.node() && now.isLive())
                .isPresent();
    }
}
