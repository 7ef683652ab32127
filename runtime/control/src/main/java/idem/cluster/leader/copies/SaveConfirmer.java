package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.Holders;
import idem.cluster.store.ReplicationPolicy;
import idem.cluster.time.Timeouts;
import idem.engine.run.SavedResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the holders of results sync the fact that the ledger has recorded them, before any client is told so. A recovery then
 * finds that fact beside the bytes, even if every voter has gone back to a backup, and need add nothing that may only have been
 * stored. The voters are told of every result too, and both they and the holders of the last results of how the run has ended.
 *
 * <p>It acts only when a client asks, and a new leader starts each run from its beginning. A disk that knows already writes
 * nothing. A holder that is down or can't write is passed over, since reads must go on. Only the control thread may call it.
 */
public final class SaveConfirmer {
    /** Once a quorum has answered, the other holders have so long. One of them may be the only one that does not vote. */
    private static final Duration GRACE = Duration.ofMillis(100);

    private final Term term;
    private final Holders holders;
    private final CurrentPolicy policy;
    private final VoterReconfigurer replicas;
    private final Calls calls;
    private final Map<Long, Tally> byRun = new HashMap<>();

    /** The runs that have been running in this term, until they have stopped and all their results are confirmed. */
    private final Set<Long> growing = new LinkedHashSet<>();

    /** The runs that are confirmed afresh once they stop, since they may have cut their results anew. */
    private final Set<Long> recomputing = new HashSet<>();

    private final Set<Round> rounds = new LinkedHashSet<>();

    private Tombstones deleted = Tombstones.NONE;

    private record Waiter(int results, boolean end, CompletableFuture<Void> confirmed) {}

    private static final class Tally {
        final List<Waiter> waiters = new ArrayList<>();
        int confirmed;
        boolean endIsConfirmed;
        boolean sending;
    }

    public SaveConfirmer(Term term, Holders holders, CurrentPolicy policy, VoterReconfigurer replicas, Calls calls) {
        this.replicas = replicas;
        this.calls = calls;
        this.term = term;
        this.holders = holders;
        this.policy = policy;
    }

    public void tick(Ledger ledger) {
        for (RunRecord run : ledger.running()) {
            growing.add(run.id());
            if (run.recomputing()) {
                recomputing.add(run.id());
            }
        }
        List.copyOf(rounds).forEach(Round::judge);
        if (!deleted.equals(ledger.deletions().tombstones())) {
            deleted = ledger.deletions().tombstones();
            byRun.keySet().removeIf(id -> ledger.run(id).isEmpty());
            growing.removeIf(id -> ledger.run(id).isEmpty());
        }
    }

    /** Completes on the control thread, once a client may be told of all the results in this record, and of its end. */
    public CompletableFuture<Void> of(RunRecord run) {
        if (!run.isRunning() && recomputing.remove(run.id())) {
            byRun.remove(run.id());
        }
        Tally tally = byRun.computeIfAbsent(run.id(), _ -> new Tally());
        var waiter = new Waiter(run.state().results().size(), hasEnd(run), new CompletableFuture<>());
        tally.waiters.add(waiter);
        advance(run.id(), tally);
        return waiter.confirmed;
    }

    /** Does the same for every run that has saved results in this term. */
    public CompletableFuture<Void> ofNewResults(Ledger ledger) {
        return CompletableFuture.allOf(List.copyOf(growing).stream()
                .flatMap(id -> ledger.run(id).stream())
                .map(run -> of(run).thenRun(() -> growing.removeIf(id -> id == run.id() && !run.isRunning())))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void advance(long id, Tally tally) {
        Ledger ledger = term.ledger();
        RunRecord run = ledger.run(id).orElse(null);
        List<Waiter> served = tally.waiters.stream()
                .filter(waiter -> run == null
                        || (waiter.results <= tally.confirmed && (!waiter.end || tally.endIsConfirmed || !hasEnd(run))))
                .toList();
        tally.waiters.removeAll(served);
        if (run != null && !tally.waiters.isEmpty() && !tally.sending) {
            int wanted = Math.max(run.state().results().size(), tally.waiters.getLast().results);
            int end = Math.min(wanted, tally.confirmed + IndexUpdate.MOST_RESULTS);
            boolean isLast = end == wanted && hasEnd(run);
            // An end is of use to a disk only with all the names, and one that does not vote may lack the latest.
            int first = isLast ? Math.max(0, end - IndexUpdate.MOST_RESULTS) : tally.confirmed;
            tally.sending = true;
            var _ = new Round(ledger, run, first, end, isLast)
                    .ended.thenRunAsync(
                            () -> {
                                tally.sending = false;
                                tally.confirmed = end;
                                tally.endIsConfirmed = isLast;
                                if (isLast) {
                                    growing.remove(id);
                                }
                                advance(id, tally);
                            },
                            term.loop());
        }
        served.forEach(waiter -> waiter.confirmed.complete(null));
    }

    private static boolean hasEnd(RunRecord run) {
        return !run.isRunning() && !run.cutShort();
    }

    /** Tells the voters, and every live holder of any of some results, about them all. */
    private final class Round {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        private final Set<List<Integer>> holderLists;
        private final Set<Integer> awaited = new HashSet<>();
        private final Set<Integer> synced = new HashSet<>();
        private boolean inGrace;

        Round(Ledger ledger, RunRecord run, int first, int end, boolean withEnd) {
            List<SavedResult> all = run.state().results();
            List<SavedResult> results = all.subList(Math.min(first, all.size()), Math.min(end, all.size())).stream()
                    .filter(result -> !run.unconfirmed().contains(result.name()))
                    .toList();
            holderLists = results.stream()
                    .flatMap(result -> result.chunks().stream())
                    .distinct()
                    .map(chunk -> ledger.locate(chunk).holders())
                    .collect(Collectors.toCollection(LinkedHashSet::new));
            holderLists.add(ledger.roster().disks().stream()
                    .filter(node -> node.isLive() && replicas.addresses().contains(node.address()))
                    .map(NodeRecord::disk)
                    .toList());
            RunListing stop = withEnd ? run.listing().withResults(List.of(), List.of()) : null;
            ReplicationPolicy now = policy.of(ledger.roster());
            holderLists.stream()
                    .flatMap(List::stream)
                    .distinct()
                    .filter(now::isLive)
                    .forEach(disk -> tell(ledger.roster().disk(disk).orElseThrow(), run, results, stop));
            rounds.add(this);
            judge();
        }

        private void tell(NodeRecord node, RunRecord run, List<SavedResult> results, @Nullable RunListing stop) {
            awaited.add(node.disk());
            var _ = holders.confirm(node.asDisk(), run.id(), run.identity(), run.serial(), results)
                    .thenCombine(tellEnd(node, stop), Boolean::logicalAnd)
                    .thenAcceptAsync(
                            done -> {
                                awaited.remove(node.disk());
                                if (done) {
                                    synced.add(node.disk());
                                }
                                judge();
                            },
                            term.loop());
        }

        private CompletableFuture<Boolean> tellEnd(NodeRecord node, @Nullable RunListing stop) {
            return stop == null
                    ? CompletableFuture.completedFuture(true)
                    : calls.send(
                                    node.address(),
                                    new Request.SyncIndex(List.of(stop), Tombstones.NONE),
                                    Timeouts.SLOW_ANSWER)
                            .handle((reply, _) -> reply instanceof Reply.Done);
        }

        private void judge() {
            ReplicationPolicy now = policy.get();
            if (awaited.stream().noneMatch(now::isLive)) {
                end();
            } else if (!inGrace
                    && holderLists.stream()
                            .allMatch(some -> now.quorum()
                                    .isMetBy(some.stream()
                                            .filter(synced::contains)
                                            .toList()))) {
                inGrace = true;
                var _ = term.loop().after(GRACE, this::end);
            }
        }

        private void end() {
            rounds.remove(this);
            ended.complete(null);
        }
    }
}
