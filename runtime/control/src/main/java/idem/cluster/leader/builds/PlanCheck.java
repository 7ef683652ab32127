package idem.cluster.leader.builds;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.runs.RunPorts;
import idem.cluster.ledger.Builds;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has a plan checked before the ledger names it, and so before any node loads its classes. That happens once, however many
 * nodes there are: on the leader, or if the plan is of another build, on a node of that. Only the control thread may call it.
 */
public final class PlanCheck {
    private static final int MOST_REMEMBERED = 256;

    private record Key(String build, String planSha256) {}

    private final Term term;
    private final ReplicationCheck replicationCheck;
    private final RunPorts ports;
    private final BuildCalls calls;
    /** A client asks again long before a large program has been checked. */
    private final Map<Key, CompletableFuture<Optional<Reply>>> underWay = new HashMap<>();

    private final SequencedSet<Key> passed = new LinkedHashSet<>();

    public PlanCheck(Term term, ReplicationCheck replicationCheck, RunPorts ports, BuildCalls calls) {
        this.term = term;
        this.replicationCheck = replicationCheck;
        this.ports = ports;
        this.calls = calls;
    }

    public boolean hasPassed(String build, RunState state) {
        return passed.contains(new Key(build, state.plan().sha256()));
    }

    /**
     * Yields a refusal, or nothing once the plan {@link #hasPassed}. It fails as {@link ReplicationCheck#spare} does, which keeps
     * {@code blobs} from being collected meanwhile.
     */
    public CompletableFuture<Optional<Reply>> vet(String build, RunState state, List<BlobRef> blobs) {
        Optional<String> unknown =
                Builds.objectionTo(build, term.ledger().roster().disks());
        if (unknown.isPresent() && !build.equals(ports.build())) {
            return CompletableFuture.completedFuture(unknown.map(Reply.Refused::new));
        }
        underWay.values().removeIf(CompletableFuture::isDone);
        return underWay.computeIfAbsent(
                new Key(build, state.plan().sha256()),
                plan -> replicationCheck
                        .spare(blobs, () -> check(build, state))
                        .thenApply(objection -> judge(plan, objection)));
    }

    private CompletableFuture<Optional<String>> check(String build, RunState state) {
        if (state.packs().isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of("its class files did not come with it"));
        }
        BlobRef originals = state.packs().getLast();
        if (build.equals(ports.build())) {
            return ports.check(state.plan(), originals).thenApplyAsync(verdict -> verdict, term.loop());
        }
        return term.ledger().roster().disks().stream()
                .filter(node -> node.isLive() && node.who().build().equals(build))
                .min(Comparator.comparing(NodeRecord::draining))
                .map(node -> calls.ask(node, new Request.CheckPlan(build, state.plan(), originals)))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new IOException("every node of the build " + build + " is down")))
                .thenApply(reply ->
                        reply instanceof Reply.Done ? Optional.empty() : Optional.of(((Reply.Refused) reply).why()));
    }

    private Optional<Reply> judge(Key plan, Optional<String> objection) {
        if (objection.isEmpty() && passed.add(plan) && passed.size() > MOST_REMEMBERED) {
            passed.removeFirst();
        }
        return objection.map(why -> new Reply.Refused("the cluster's own check refused the program: " + why));
    }
}
