package idem.cluster.leader;

import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes to the voters' indexes before a client is answered. A recovery can't tell which of a log's entries were committed, so it takes
 * deletions, and the numbers of runs that have not begun, only from indexes. Only the control thread may call it.
 */
record VoterIndexes(VoterReconfigurer replicas, Calls calls) {
    /** Waits for every voter that answers, and yields whether a majority has synced. */
    CompletableFuture<Boolean> sync(Tombstones tombstones) {
        return send(new Request.SyncIndex(List.of(), tombstones), Integer.MAX_VALUE);
    }

    /** Does the same, but waits for no more than a majority. */
    CompletableFuture<Boolean> sync(RunListing run) {
        return syncOnMajority(new Request.SyncIndex(List.of(run), Tombstones.NONE));
    }

    /** Does the same for whatever else a disk keeps apart from the control group. */
    CompletableFuture<Boolean> syncOnMajority(Request request) {
        return send(request, replicas.addresses().size() / 2 + 1);
    }

    private CompletableFuture<Boolean> send(Request request, int enough) {
        var verdict = new CompletableFuture<Boolean>();
        var synced = new AtomicInteger();
        CompletableFuture<?>[] answers = replicas.addresses().stream()
                .map(voter -> calls.send(voter, request, Timeouts.ANSWER).thenAccept(reply -> {
                    if (reply instanceof Reply.Done && synced.incrementAndGet() >= enough) {
                        verdict.complete(true);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers)
                .whenComplete((_, _) -> verdict.complete(synced.get() > answers.length / 2));
        return verdict;
    }
}
