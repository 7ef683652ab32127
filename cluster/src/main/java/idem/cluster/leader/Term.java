package idem.cluster.leader;

import idem.cluster.consensus.Replica;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.Leader;
import idem.cluster.time.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * One leadership's hold on the ledger.
 *
 * @param loop the node's control thread
 */
record Term(Leader leader, Replica voter, Reads reads, Loop loop) {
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
        return step.whenCompleteAsync((_, _) -> {}, loop).thenApply(_ -> ledger());
    }
}
