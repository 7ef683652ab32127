package idem.cluster.leader;

import idem.cluster.consensus.Replica;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.OversizedEntryException;
import idem.cluster.ledger.PartialEntries;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Leader;
import idem.cluster.time.Loop;
import idem.cluster.time.RoundBatcher;
import java.util.concurrent.CompletableFuture;

/**
 * One leadership's hold on the ledger.
 *
 * @param nonce see {@link idem.cluster.ledger.LeaderHistory}
 * @param loop the node's control thread
 */
public record Term(Leader leader, long nonce, Replica voter, RoundBatcher reads, Loop loop) {
    public Ledger ledger() {
        return voter.ledger();
    }

    public CommitWatermark watermark() {
        return CommitWatermark.of(voter.applied(), ledger());
    }

    /** Completes on the control thread, once the entry has been applied. */
    public CompletableFuture<Ledger> commit(Entry entry) {
        return onThread(voter.propose(leader.term(), entry));
    }

    /** Commits an entry whose size grows with a run's: whole if the log can take it, and otherwise piece by piece. */
    public CompletableFuture<Ledger> commitLarge(Entry entry) {
        return commit(entry)
                .exceptionallyCompose(failure -> failure.getCause() instanceof OversizedEntryException
                        ? commitPieces(entry)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Completes on the control thread, with a ledger that holds everything committed before the call. */
    public CompletableFuture<Ledger> read() {
        return onThread(reads.next());
    }

    /** One at a time, so that other entries pass between them. */
    private CompletableFuture<Ledger> commitPieces(Entry entry) {
        try {
            CompletableFuture<Ledger> committed = CompletableFuture.completedFuture(ledger());
            for (Entry.Piece piece : PartialEntries.cut(entry, leader.term())) {
                committed = committed.thenCompose(_ -> commit(piece));
            }
            return committed;
        } catch (OversizedEntryException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Ledger> onThread(CompletableFuture<?> step) {
        return step.whenCompleteAsync((_, _) -> {}, loop).thenApply(_ -> ledger());
    }
}
