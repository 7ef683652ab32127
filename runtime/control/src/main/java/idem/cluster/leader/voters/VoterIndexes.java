package idem.cluster.leader.voters;

import idem.cluster.access.ChangeIds;
import idem.cluster.access.ChangeLog;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Writes to the voters' indexes before a client is answered. A recovery can't tell which of a log's entries were committed, so it takes
 * the numbers of runs that have not begun only from indexes. Only the control thread may call it.
 */
public record VoterIndexes(VoterReconfigurer replicas, Calls calls) {
    /** Waits for every voter that answers, and yields whether a majority has synced. */
    public CompletableFuture<Boolean> sync(Tombstones tombstones) {
        return send(new Request.SyncIndex(List.of(), tombstones), Integer.MAX_VALUE);
    }

    /** Does the same, but waits for no more than a majority. */
    public CompletableFuture<Boolean> sync(RunListing run) {
        return syncOnMajority(new Request.SyncIndex(List.of(run), Tombstones.NONE));
    }

    /** Does the same for whatever else a disk keeps apart from the control group. */
    public CompletableFuture<Boolean> syncOnMajority(Request request) {
        return send(request, majority());
    }

    /** Waits for every live server, voter or not, to sync something or to fail, since a recovery may be left with any one of them. */
    public CompletableFuture<Void> syncOnLiveServers(Request.SyncIndex request, Roster roster) {
        return CompletableFuture.allOf(roster.disks().stream()
                .filter(node -> node.isServer() && node.isLive())
                .map(node -> isDone(node.address(), request).exceptionally(_ -> false))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Copies a page of a node's log of changes to each voter, and yields whether a majority has synced all of that log by then. */
    public CompletableFuture<Boolean> copyChangesOf(Address node) {
        return count(voter -> copyChanges(node, voter), majority());
    }

    private CompletableFuture<Boolean> copyChanges(Address node, Address voter) {
        return changesOf(voter, ChangeIds.NONE)
                .thenCompose(own -> changesOf(node, own.held()))
                .thenCompose(page -> isDone(voter, new Request.KeepChanges(page.records()))
                        .thenApply(synced -> synced && page.records().size() < ChangeLog.PAGE_RECORDS));
    }

    private CompletableFuture<Reply.Changes> changesOf(Address node, ChangeIds known) {
        return calls.send(node, new Request.ReadChanges(known), Timeouts.SLOW_ANSWER)
                .thenApply(Reply.Changes.class::cast);
    }

    private int majority() {
        return replicas.addresses().size() / 2 + 1;
    }

    private CompletableFuture<Boolean> send(Request request, int enough) {
        return count(voter -> isDone(voter, request), enough);
    }

    private CompletableFuture<Boolean> isDone(Address voter, Request request) {
        return calls.send(voter, request, Timeouts.ANSWER).thenApply(Reply.Done.class::isInstance);
    }

    private CompletableFuture<Boolean> count(Function<Address, CompletableFuture<Boolean>> syncOn, int enough) {
        var verdict = new CompletableFuture<Boolean>();
        var synced = new AtomicInteger();
        CompletableFuture<?>[] answers = replicas.addresses().stream()
                .map(voter -> syncOn.apply(voter).thenAccept(done -> {
                    if (done && synced.incrementAndGet() >= enough) {
                        verdict.complete(true);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers)
                .whenComplete((_, _) -> verdict.complete(synced.get() > answers.length / 2));
        return verdict;
    }
}
