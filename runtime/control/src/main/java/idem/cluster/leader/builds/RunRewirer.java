package idem.cluster.leader.builds;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Rewiring;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.twin.Sides;
import idem.engine.run.RunCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a run again on another build when the {@link BuildPolicy} says so. A node of that build wires it anew, and one entry then
 * gives it the new plan. A new leader only begins that again. Only the control thread may call it.
 */
public final class RunRewirer {
    private static final long LOOK_EVERY_MS = 250;
    private static final Logger LOG = LoggerFactory.getLogger(RunRewirer.class);

    /** The reply stays here if it is a refusal, so that the same build is not asked again. */
    private record Attempt(
            String build, Supplier<NodeRecord> node, CompletableFuture<Reply> reply, CompletableFuture<?> committed) {
        Optional<String> refusal() {
            return reply.state() == Future.State.SUCCESS && reply.resultNow() instanceof Reply.Refused(String why)
                    ? Optional.of(why)
                    : Optional.empty();
        }
    }

    /** A run that can't go on where it is. */
    private static final class Stuck {
        final long sinceMs;

        @Nullable
        Attempt attempt;

        String blockedReason = "";

        Stuck(long sinceMs) {
            this.sinceMs = sinceMs;
        }

        void abandon() {
            if (attempt != null) {
                attempt.reply().cancel(false);
                attempt = null;
            }
        }
    }

    private final Term term;
    private final BuildCalls calls;
    private final ReplicationCheck replicationCheck;
    private final LongPredicate lacksRoom;
    private Map<Long, Stuck> byTag = new HashMap<>();
    private long dueMs;

    /** @param lacksRoom says of a run's tag whether that has filled the nodes that it may use */
    public RunRewirer(Term term, BuildCalls calls, ReplicationCheck replicationCheck, LongPredicate lacksRoom) {
        this.term = term;
        this.calls = calls;
        this.replicationCheck = replicationCheck;
        this.lacksRoom = lacksRoom;
    }

    public void tick(Ledger ledger, long nowMs) {
        if (nowMs < dueMs) {
            return;
        }
        dueMs = nowMs + LOOK_EVERY_MS;
        Map<Long, Stuck> before = byTag;
        byTag = new HashMap<>();
        for (RunRecord run :
                ledger.running().stream().filter(RunRecord::isAdmitted).toList()) {
            BuildPolicy policy = policyOf(run, ledger.roster());
            if (!policy.hasNode() || lacksRoom.test(run.tag())) {
                Stuck stuck = Objects.requireNonNullElseGet(before.remove(run.tag()), () -> new Stuck(nowMs));
                byTag.put(run.tag(), stuck);
                review(run, stuck, policy, nowMs);
            }
        }
        before.values().forEach(Stuck::abandon);
    }

    /** Says what a run is waiting for, if that has to do with its build. */
    public Optional<String> blockedReason(RunRecord run) {
        return Optional.ofNullable(byTag.get(run.tag()))
                .map(stuck -> stuck.blockedReason)
                .filter(why -> !why.isEmpty());
    }

    private static BuildPolicy policyOf(RunRecord run, Roster roster) {
        var sides = new Sides(roster.disks());
        return new BuildPolicy(
                run.origin().buildId(),
                roster.disks().stream()
                        .filter(node -> !node.standing().isRetired() && sides.isOnSideOf(run, node))
                        .toList());
    }

    private void review(RunRecord run, Stuck stuck, BuildPolicy policy, long nowMs) {
        String build = policy.nextBuild(nowMs - stuck.sinceMs).orElse(null);
        if (build == null) {
            stuck.abandon();
            stuck.blockedReason = policy.hasNode() || policy.staying().isEmpty()
                    ? ""
                    : "it waits for a node of its build, " + policy.pinned()
                            + "; start those that are down, on any build, or `idem cluster remove` those that are gone for good";
            return;
        }
        if (run.recomputing()) {
            giveUpRecomputing(run, stuck);
            return;
        }
        Attempt attempt = stuck.attempt;
        if (attempt == null
                || !attempt.build().equals(build)
                || attempt.committed().isCompletedExceptionally()) {
            stuck.abandon();
            attempt = begin(run, build, policy.staying());
            stuck.attempt = attempt;
        }
        Optional<String> refusal = attempt.refusal()
                .map(why ->
                        "it was begun by " + run.origin().build() + ", and can't start again on " + build + ": " + why);
        stuck.blockedReason =
                refusal.orElse(attempt.node().get().address() + " is wiring it anew, to start it again on " + build);
        if (refusal.isPresent() && policy.isBuildGone()) {
            var _ = term.commit(new Entry.Advance(
                    run.id(),
                    new RunCommand.Fail(
                            refusal.get() + "; its saved results stand, but submit it again for the rest")));
        }
    }

    /** The manifest of a run that has finished names its build, and another build may give other bytes. */
    private void giveUpRecomputing(RunRecord run, Stuck stuck) {
        stuck.abandon();
        String why = "it had finished on " + run.origin().build()
                + ", and no other build may compute its lost results again";
        if (run.isRepeat()) {
            LOG.warn("run {} stops: {}", run.id(), why);
            stuck.blockedReason = why;
            var _ = term.commit(new Entry.Advance(run.id(), new RunCommand.Cancel()));
        } else {
            // A recovery in format 7 did not give the ledger its end.
            stuck.blockedReason = why + "; run `idem cluster recover` to have it listed as finished";
        }
    }

    private Attempt begin(RunRecord run, String build, List<NodeRecord> nodes) {
        List<NodeRecord> able =
                nodes.stream().filter(each -> each.who().build().equals(build)).toList();
        var asked = new AtomicReference<>(able.getFirst());
        // It is cut for all the nodes, since the rest will probably come to that build too.
        CompletableFuture<Reply> reply = calls.rewire(run, able, nodes, asked::set);
        return new Attempt(
                build,
                asked::get,
                reply,
                reply.thenCompose(answer -> answer instanceof Reply.Rewired(Rewiring rewiring, var _)
                        ? commit(run, rewiring)
                        : CompletableFuture.completedFuture(term.ledger())));
    }

    private CompletableFuture<Ledger> commit(RunRecord run, Rewiring rewiring) {
        LOG.info(
                "run {} can't go on with {}, and starts again on {}",
                run.id(),
                run.origin().build(),
                rewiring.build());
        var entry = new Entry.Rewire(run.id(), run.origin().earlierBuilds().size(), rewiring);
        return replicationCheck.name(rewiring.blobs(), () -> term.commitLarge(entry));
    }
}
