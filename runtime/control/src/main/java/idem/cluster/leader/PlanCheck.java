package idem.cluster.leader;

import idem.cluster.protocol.Reply;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has a plan checked before the ledger names it, and so before any node loads its classes. That happens once, on the leader,
 * however many nodes there are. Only the control thread may call it.
 */
final class PlanCheck {
    private static final int MOST_REMEMBERED = 256;

    private final Term term;
    private final ReplicationCheck replicationCheck;
    private final RunPorts ports;
    /** By the hash of the plan. A client asks again long before a large program has been checked. */
    private final Map<String, CompletableFuture<Optional<Reply>>> underWay = new HashMap<>();

    private final SequencedSet<String> passed = new LinkedHashSet<>();

    PlanCheck(Term term, ReplicationCheck replicationCheck, RunPorts ports) {
        this.term = term;
        this.replicationCheck = replicationCheck;
        this.ports = ports;
    }

    boolean hasPassed(RunState state) {
        return passed.contains(state.plan().sha256());
    }

    /**
     * Yields a refusal, or nothing once the plan {@link #hasPassed}. It fails as {@link ReplicationCheck#name} does, which keeps
     * {@code blobs} from being collected meanwhile.
     */
    CompletableFuture<Optional<Reply>> vet(RunState state, List<BlobRef> blobs) {
        underWay.values().removeIf(CompletableFuture::isDone);
        return underWay.computeIfAbsent(state.plan().sha256(), plan -> {
            var objection = new CompletableFuture<Optional<String>>();
            return replicationCheck
                    .name(
                            blobs,
                            () -> check(state).thenApply(verdict -> {
                                objection.complete(verdict);
                                return term.ledger();
                            }))
                    .thenApply(_ -> judge(plan, objection.resultNow()));
        });
    }

    private CompletableFuture<Optional<String>> check(RunState state) {
        return state.packs().isEmpty()
                ? CompletableFuture.completedFuture(Optional.of("its class files did not come with it"))
                : ports.check(state.plan(), state.packs().getLast()).thenApplyAsync(verdict -> verdict, term.loop());
    }

    private Optional<Reply> judge(String plan, Optional<String> objection) {
        if (objection.isEmpty() && passed.add(plan) && passed.size() > MOST_REMEMBERED) {
            passed.removeFirst();
        }
        return objection.map(why -> new Reply.Refused("the cluster's own check refused the program: " + why));
    }
}
