package idem.cluster.leader.builds;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.runs.RunHandler;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.Reuse;
import idem.cluster.ledger.Rewiring;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.twin.Sides;
import idem.engine.ports.BlobRef;
import idem.engine.ports.TooFewCopiesException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a node wire each submission whose client has not, or is not trusted with a first state. The run then starts from what the node has made, and
 * nothing of the client's wiring is ever loaded. Only the control thread may call it.
 */
public final class FirstWirings {
    private static final long KEPT_UNASKED_MS = 60_000;
    private static final int MOST_REMEMBERED = 64;

    /** The wiring is only ever used with the submission that it was made from, whatever is sent under that identity later. */
    private record Job(Request.Submit submit, CompletableFuture<Reply> wiring, long askedMs) {}

    /** All that decides what a node makes of a submission. The hash of its list of files covers each object's version, and its bytes. */
    private record Recipe(
            String build, List<String> hashes, Request.WiringTerms terms, boolean isAudited, Reuse reuse) {
        /** A twin must share nothing with its run. */
        static Optional<Recipe> of(Request.Submit submit) {
            Origin origin = submit.origin();
            return Optional.ofNullable(submit.terms())
                    .filter(terms -> terms.isOnly() && !origin.checks().isTwin())
                    .map(terms -> new Recipe(
                            origin.buildId(),
                            Stream.of(
                                            origin.blobs(),
                                            submit.state().packs().stream(),
                                            submit.state().wiringInput().stream()
                                                    .limit(1))
                                    .flatMap(blobs -> blobs)
                                    .map(BlobRef::sha256)
                                    .toList(),
                            terms,
                            origin.checks().audit(),
                            origin.booking().reuse()));
        }
    }

    private final Term term;
    private final AwakeClock clock;
    private final BuildCalls calls;
    private final ReplicationCheck replicationCheck;
    private final Map<String, Job> byIdentity = new HashMap<>();

    /** A wiring may read terabytes, and would make the same again. */
    private final SequencedMap<Recipe, Reply> remembered = new LinkedHashMap<>();

    public FirstWirings(Term term, AwakeClock clock, BuildCalls calls, ReplicationCheck replicationCheck) {
        this.replicationCheck = replicationCheck;
        this.term = term;
        this.clock = clock;
        this.calls = calls;
    }

    /** Answers {@link Reply.StillWiring} until it can {@code admit} the node's version. So no run begins after its client has gone. */
    public CompletableFuture<Reply> answer(
            Request.Submit submit,
            Request.WiringTerms terms,
            Function<Request.Submit, CompletableFuture<Reply>> admit) {
        Job job = byIdentity.get(submit.identity());
        if (job == null || hasLostItsNode(job)) {
            List<NodeRecord> nodes = nodesFor(submit.origin());
            if (nodes.isEmpty()) {
                return CompletableFuture.completedFuture(new Reply.NotYet("no node that could wire it is live"));
            }
            CompletableFuture<Reply> wiring = Recipe.of(submit)
                    .map(remembered::get)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> wire(submit, nodes, terms));
            job = new Job(submit, wiring, clock.millis());
        }
        byIdentity.put(submit.identity(), new Job(job.submit(), job.wiring(), clock.millis()));

        Job asked = job;
        return job.wiring().isDone()
                ? conclude(job, admit).whenCompleteAsync((reply, _) -> end(asked, reply), term.loop())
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

    /** Forgets a wiring that has led to no run, as when its blobs have been collected. */
    private void end(Job job, @Nullable Reply reply) {
        byIdentity.remove(job.submit().identity());
        Recipe.of(job.submit()).ifPresent(recipe -> {
            if (reply instanceof Reply.Submitted) {
                remembered.putLast(recipe, job.wiring().resultNow());
            } else {
                remembered.remove(recipe);
            }
        });
        if (remembered.size() > MOST_REMEMBERED) {
            remembered.pollFirstEntry();
        }
    }

    private CompletableFuture<Reply> wire(Request.Submit submit, List<NodeRecord> nodes, Request.WiringTerms terms) {
        var ended = new CompletableFuture<Void>();
        CompletableFuture<Reply> reply = replicationCheck
                .spare(RunHandler.blobsOf(submit), () -> {
                    CompletableFuture<Reply> call = calls.wire(submit, nodes, terms);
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
            boolean isOnly = Objects.requireNonNull(sent.terms()).isOnly();
            return CompletableFuture.completedFuture(
                    reply instanceof Reply.Refused(String why)
                            ? new Reply.Refused(
                                    "a node could not wire the program: " + why
                                            + (isOnly
                                                    ? ""
                                                    : "; only the owner's folder, or one with the role node, may submit what it has wired itself"))
                            : reply);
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
