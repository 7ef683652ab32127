package idem.cluster.leader.builds;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.runs.RunHandler;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.Rewiring;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.twin.Sides;
import idem.engine.ports.TooFewCopiesException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has a node wire each submission whose client is not trusted with a first state. The run then starts from what the node has made, and
 * nothing of the client's wiring is ever loaded. Only the control thread may call it.
 */
public final class FirstWirings {
    private static final long KEPT_UNASKED_MS = 60_000;

    /** The wiring is only ever used with the submission that it was made from, whatever is sent under that identity later. */
    private record Job(Request.Submit submit, CompletableFuture<Reply> wiring, long askedMs) {}

    private final Term term;
    private final AwakeClock clock;
    private final BuildCalls calls;
    private final ReplicationCheck replicationCheck;
    private final Map<String, Job> byIdentity = new HashMap<>();

    public FirstWirings(Term term, AwakeClock clock, BuildCalls calls, ReplicationCheck replicationCheck) {
        this.replicationCheck = replicationCheck;
        this.term = term;
        this.clock = clock;
        this.calls = calls;
    }

    /** Answers {@link Reply.StillWiring} until it can {@code admit} the node's version. So no run begins after its client has gone. */
    public CompletableFuture<Reply> answer(
            Request.Submit submit, Request.Cut cut, Function<Request.Submit, CompletableFuture<Reply>> admit) {
        Job job = byIdentity.get(submit.identity());
        if (job == null || hasLostItsNode(job)) {
            List<NodeRecord> nodes = nodesFor(submit.origin());
            if (nodes.isEmpty()) {
                return CompletableFuture.completedFuture(new Reply.NotYet("no node that could wire it is live"));
            }
            job = new Job(submit, wire(submit, nodes, cut), clock.millis());
        }
        byIdentity.put(submit.identity(), new Job(job.submit(), job.wiring(), clock.millis()));

        return job.wiring().isDone()
                ? conclude(job, admit).whenCompleteAsync((_, _) -> byIdentity.remove(submit.identity()), term.loop())
                : CompletableFuture.completedFuture(new Reply.StillWiring());
    }

    /** Ends the wirings whose clients have stopped asking. */
    public void tick() {
        byIdentity.values().removeIf(job -> {
            boolean isAbandoned = clock.millis() - job.askedMs() > KEPT_UNASKED_MS;
            if (isAbandoned) {
                job.wiring().cancel(false);
            }
            return isAbandoned;
        });
    }

    private CompletableFuture<Reply> wire(Request.Submit submit, List<NodeRecord> nodes, Request.Cut cut) {
        var ended = new CompletableFuture<Void>();
        CompletableFuture<Reply> reply = replicationCheck
                .spare(RunHandler.blobsOf(submit), () -> {
                    CompletableFuture<Reply> call = calls.wire(submit, nodes, cut);
                    var _ = ended.thenRun(() -> call.cancel(false));
                    return call;
                })
                // To cancel the original would leave the blobs spared.
                .copy();
        var _ = reply.whenComplete((_, _) -> ended.complete(null));
        return reply;
    }

    private static boolean hasLostItsNode(Job job) {
        return job.wiring().isCancelled()
                || (job.wiring().isCompletedExceptionally()
                        && TooFewCopiesException.blobsOf(job.wiring().exceptionNow())
                                .isEmpty());
    }

    private static CompletableFuture<Reply> conclude(
            Job job, Function<Request.Submit, CompletableFuture<Reply>> admit) {
        Request.Submit sent = job.submit();
        return job.wiring().thenCompose(reply -> {
            if (reply instanceof Reply.Rewired made) {
                Rewiring wiring = made.rewiring();
                return admit.apply(new Request.Submit(
                        sent.identity(),
                        sent.origin().wiredAs(wiring, made.digest()),
                        wiring.firstState(sent.state()),
                        sent.stamp()));
            }
            return CompletableFuture.completedFuture(new Reply.Refused("a node could not wire the program: "
                    + ((Reply.Refused) reply).why()
                    + "; only the owner's folder, or one with the role node, may submit what it has wired itself"));
        });
    }

    /** Prefers the run's own side, so that a run and its twin are wired on different machines. */
    private List<NodeRecord> nodesFor(Origin origin) {
        var sides = new Sides(term.ledger().roster().disks());
        List<NodeRecord> able = term.ledger().roster().disks().stream()
                .filter(node -> node.isLive() && node.who().build().equals(origin.buildId()))
                .toList();
        List<NodeRecord> preferred = able.stream()
                .filter(node -> node.stays()
                        && (origin.checks().isTwin() ? sides.runsTwins(node) : sides.runsOrdinaryRuns(node)))
                .toList();
        return preferred.isEmpty() ? able : preferred;
    }
}
