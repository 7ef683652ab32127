package idem.cluster.leader.builds;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Rewiring;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Twins;
import idem.cluster.protocol.Reply;
import idem.cluster.twin.Sides;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a run its twin if no client does, as when the submitter has died. One of the twins' nodes wires that, so the two runs still
 * share no wiring. If they can't in two tries, and no client is at work on the twin, the run fails. Only the control thread may call it.
 */
public final class MissingTwins {
    /** A client that is only slower than this finds the twin there, and is content. */
    private static final long PATIENCE_MS = 30_000;

    /** For so long after a node's refusal, or a client's last word, a client may yet bring the twin. */
    private static final long GRACE_MS = 60_000;

    private static final long LOOK_EVERY_MS = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(MissingTwins.class);

    private final Term term;
    private final BuildCalls calls;
    private final ReplicationCheck replicationCheck;
    private final Map<Long, Long> waitingSinceMs = new HashMap<>();

    /** Each yields why the node refused, if it did. */
    private final Map<Long, CompletableFuture<Optional<String>>> attempts = new HashMap<>();

    private final Map<Long, Long> lastHopeMs = new HashMap<>();
    private final Set<Long> retried = new HashSet<>();
    private long dueMs;

    public MissingTwins(Term term, BuildCalls calls, ReplicationCheck replicationCheck) {
        this.term = term;
        this.calls = calls;
        this.replicationCheck = replicationCheck;
    }

    public void tick(Ledger ledger, long nowMs) {
        if (nowMs < dueMs) {
            return;
        }
        dueMs = nowMs + LOOK_EVERY_MS;
        List<RunRecord> waiting =
                ledger.running().stream().filter(run -> lacksTwin(run, ledger)).toList();
        waitingSinceMs.keySet().retainAll(waiting.stream().map(RunRecord::id).toList());
        attempts.keySet().retainAll(waitingSinceMs.keySet());
        lastHopeMs.keySet().retainAll(waitingSinceMs.keySet());
        retried.retainAll(waitingSinceMs.keySet());
        attempts.values().removeIf(CompletableFuture::isCompletedExceptionally);
        for (RunRecord run : waiting) {
            if (nowMs - waitingSinceMs.computeIfAbsent(run.id(), _ -> nowMs) >= PATIENCE_MS) {
                attempts.computeIfAbsent(run.id(), _ -> wireTwinOf(run, ledger.roster()))
                        .exceptionally(_ -> Optional.empty())
                        .getNow(Optional.empty())
                        .ifPresentOrElse(why -> retryOrFail(run, why, nowMs), () -> lastHopeMs.put(run.id(), nowMs));
            }
        }
    }

    /** Answers {@link idem.cluster.protocol.Request.WiringTwin}. */
    public Reply expectFromClient(long run, long nowMs) {
        lastHopeMs.replace(run, nowMs);
        return new Reply.Done();
    }

    private void retryOrFail(RunRecord run, String refusal, long nowMs) {
        if (nowMs - lastHopeMs.computeIfAbsent(run.id(), _ -> nowMs) < GRACE_MS) {
            return;
        }
        if (retried.add(run.id())) {
            attempts.remove(run.id());
        } else {
            var _ = term.commit(new Entry.Advance(
                    run.id(),
                    new RunCommand.Fail("no client has submitted its twin, and a node could not wire that: " + refusal
                            + "; submit it again")));
        }
    }

    private static boolean lacksTwin(RunRecord run, Ledger ledger) {
        return run.isAdmitted()
                && run.needsTwin()
                && Twins.partnerOf(run, ledger.runs()).isEmpty();
    }

    private CompletableFuture<Optional<String>> wireTwinOf(RunRecord run, Roster roster) {
        var sides = new Sides(roster.disks());
        List<NodeRecord> nodes = roster.disks().stream()
                .filter(node -> node.stays() && sides.runsTwins(node))
                .toList();
        if (nodes.isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("no node for twins is live"));
        }
        return calls.rewire(run, nodes, nodes, _ -> {}).thenCompose(reply -> {
            if (reply instanceof Reply.Rewired(Rewiring rewiring, var _)) {
                return replicationCheck
                        .name(rewiring.blobs(), () -> submitIfLacking(run.id(), rewiring))
                        .thenApply(_ -> Optional.empty());
            }
            String why = ((Reply.Refused) reply).why();
            LOG.warn("only a client can wire the twin of run {}: {}", run.id(), why);
            return CompletableFuture.completedFuture(Optional.of(why));
        });
    }

    private CompletableFuture<Ledger> submitIfLacking(long id, Rewiring rewiring) {
        RunRecord run = term.ledger()
                .run(id)
                .filter(now -> lacksTwin(now, term.ledger()))
                .orElse(null);
        if (run == null) {
            return CompletableFuture.completedFuture(term.ledger());
        }
        LOG.info("no client has submitted the twin of run {}, so the cluster does", id);
        RunState state = rewiring.firstState(run.state());
        var identity =
                new UUID(term.loop().random().nextLong(), term.loop().random().nextLong());
        return term.commitLarge(new Entry.Submit(
                identity.toString(), run.origin().ofTwin(run.identity(), rewiring), state, term.nonce()));
    }
}
