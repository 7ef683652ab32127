package idem.cluster.leader;

import idem.cluster.control.Voter;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.Leader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One leadership's hold on the ledger.
 *
 * @param thread the node's control thread
 */
record Term(Leader leader, Voter voter, Reads reads, Executor thread) {
    Ledger ledger() {
        return voter.ledger();
    }

    /** Completes on the control thread, once the entry has been applied. */
    CompletableFuture<Ledger> commit(Entry entry) {
        return onThread(voter.propose(leader.term(), entry));
    }

    /** Completes on the control thread, with a ledger that holds everything committed before the call. */
    CompletableFuture<Ledger> read() {
        return onThread(reads.confirm());
    }

    private CompletableFuture<Ledger> onThread(CompletableFuture<?> step) {
        return step.whenCompleteAsync((_, _) -> {}, thread).thenApply(_ -> ledger());
    }
}
