package idem.cluster.leader.voters;

import idem.cluster.index.IndexSource;
import idem.cluster.leader.Term;
import idem.cluster.leader.nodes.DrainAudit;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the disks' indexes supplied with the ledger's runs, and takes the runs back from them in a recovery. */
public final class RecoveryHandler {
    private static final Reply.NotYet UNFINISHED =
            new Reply.NotYet("a recovery has not ended; if none is under way, run `idem cluster recover` again");

    private final Term term;
    private final ClusterGeneration generation;
    private final IndexSource indexes;

    /** What each process last said of its index, as far as that went beyond the ledger. */
    private final Map<Integer, IndexSummary> reportsByNode = new ConcurrentHashMap<>();

    /** The node for which a halt is on its way into the ledger. */
    private volatile @Nullable Address halting;

    /** Completes once the latest {@link Entry.WentBack} is there. */
    private volatile CompletableFuture<?> closing = CompletableFuture.completedFuture(null);

    public RecoveryHandler(Term term, ClusterGeneration generation) {
        this.term = term;
        this.generation = generation;
        indexes = new IndexSource(term.nonce());
    }

    public ClusterGeneration generation() {
        return generation;
    }

    public static Reply.NotYet haltedBy(Address node) {
        return new Reply.NotYet(
                "the control group has halted, since the disk at " + node + " knows of entries that it lacks,"
                        + " as when voters come back with old disks; run `idem cluster recover " + node
                        + "` to keep the runs of both");
    }

    /** Halts the group from this moment, for a disk that its election passed over, unless a recovery has given that up. */
    public void haltUnlessReconciled(Address node, NodeReport disk) {
        CommitWatermark watermark = disk.watermark();
        if (forkedAt() == null
                && !watermark.isIn(term.ledger())
                && !watermark.isSupersededBy(term.ledger(), disk.nonces())) {
            halting = node;
            var _ = term.commit(new Entry.TwoHistories(node));
        }
    }

    /** Holds clients back from this moment, and under any later leader, until a recovery has ended. */
    public CompletableFuture<?> wentBack() {
        if (!hasGoneBack()) {
            closing = term.commit(new Entry.WentBack()).whenComplete((_, failure) -> {
                if (failure != null) {
                    var _ = term.voter().handOver(null);
                }
            });
        }
        return closing;
    }

    /** Says whether the group only awaits a recovery that keeps it. May be called from any thread. */
    public boolean isRestored() {
        return hasGoneBack() && !isUnusable();
    }

    /** A halted group will never serve a run again, so its clients are not left waiting for one. */
    public Reply excuse(Request.ForLeader heldBack) {
        boolean halted = forkedAt() != null;
        return halted && (heldBack instanceof Request.Submit || heldBack instanceof Request.Watch)
                ? new Reply.Refused(delay().why())
                : delay();
    }

    /** Says why requests are held back. May be called from any thread. */
    public Reply.NotYet delay() {
        Address forkedAt = forkedAt();
        if (forkedAt != null) {
            return haltedBy(forkedAt);
        }
        return isRestored() ? Reply.NotYet.RESTORED : UNFINISHED;
    }

    /** Says whether the ledger may still lack runs that the disks hold. May be called from any thread. */
    public boolean isUnderWay() {
        return isUnusable() || hasGoneBack();
    }

    public boolean holdsBack(Request.ForLeader request) {
        return isUnderWay() && needsWholeLedger(request);
    }

    public static boolean needsWholeLedger(Request.ForLeader request) {
        return switch (request) {
            case Request.Submit _,
                    Request.Watch _,
                    Request.Trace _,
                    Request.Drain _,
                    Request.Cancel _,
                    Request.Delete _,
                    Request.Hold _,
                    Request.Retain _,
                    Request.Archived _,
                    Request.Safeguard _,
                    Request.AwaitArchive _,
                    Request.Status _,
                    Request.SignHolds _,
                    Request.ConfirmGroup _,
                    Request.Locate _,
                    Request.Unreachable _,
                    Request.Drained _,
                    Request.Remove _,
                    Request.UpdateIndex _ -> true;
            default -> false;
        };
    }

    /** Needs no quorum: whatever a leader has applied was committed, even if it has since been deposed. */
    public CompletableFuture<Reply> updateIndex(Request.UpdateIndex request) {
        Ledger ledger = term.ledger();
        if (!ledger.deletions().tombstones().include(request.tombstones())) {
            return add(request.tombstones()).thenCompose(_ -> updateIndex(request));
        }
        return term.loop()
                .offload(() -> indexes.answer(request, ledger, ahead -> reportsByNode.put(request.node(), ahead)));
    }

    /**
     * Lists the runs of which some nodes' disks may know more than the ledger, as after the voters were restored from a backup.
     * Each comes with the highest number that they give it.
     */
    public SortedMap<String, Long> forgottenOn(Ledger ledger, Predicate<NodeRecord> which) {
        return runsOn(ledger, which, IndexProgress::exceeds);
    }

    /**
     * Names a run of which any disk may have results that nothing there names, if there is one. An unconfirmed result is no cause
     * for that, since each copy of it is labelled. It holds up only its own disks, for a recovery may be unable to add it.
     */
    Optional<String> surelyForgotten(Ledger ledger) {
        return runsOn(ledger, NodeRecord::isLive, IndexProgress::surelyExceeds).keySet().stream()
                .findFirst();
    }

    /**
     * Names a disk that may know more of a run, by what the roster says, and that has not told this leader what it knows. Nothing can be
     * added to a run that has finished.
     */
    public Optional<NodeRecord> unheardOn(RunRecord run, Ledger ledger) {
        return run.state().phase() == Phase.FINISHED && run.unconfirmed().isEmpty()
                ? Optional.empty()
                : unheard(ledger).findFirst();
    }

    /** A disk whose address another has taken may only have failed to mount. Nobody can remove it, so it holds up only the rule. */
    public boolean replacedDiskMayKnowMoreOf(RunRecord run, Ledger ledger) {
        return run.cutShort()
                && ledger.roster().disks().stream()
                        .anyMatch(node ->
                                node.standing() == NodeState.REPLACED && node.account() == DiskReconciliation.AHEAD);
    }

    /** Whoever asks has not seen the results that only a disk knows. */
    public Optional<Reply> objectionToDeleting(RunRecord run, Ledger ledger) {
        if (runsOn(ledger, node -> !node.standing().isRetired(), IndexProgress::surelyExceeds)
                .containsKey(run.identity())) {
            return Optional.of(new Reply.Refused("a disk knows more of run " + run.id()
                    + " than the cluster does, so first run `idem cluster recover`"));
        }
        return unheardOn(run, ledger).map(disk -> {
            String doubt =
                    "the disk at " + disk.address() + " may know more of run " + run.id() + " than the cluster does";
            return disk.isLive()
                    ? new Reply.NotYet(doubt)
                    : new Reply.Refused(doubt + "; start that node, or give it up with `idem cluster remove --lost`");
        });
    }

    /** Says whether a live disk may have results that nothing there names, so that no copy may be dropped. */
    public boolean mayHaveForgotten(Ledger ledger) {
        return surelyForgotten(ledger).isPresent() || awaitedReport(ledger).isPresent();
    }

    /** Holds back a submission whose key is new to the ledger, if that may be the key of a run which only a disk knows. */
    public Optional<Reply> objectionTo(Request.Submit submit, Ledger ledger) {
        String key = submit.origin().booking().key();
        if (key.isEmpty() || ledger.runFor(submit.identity(), submit.origin()).isPresent()) {
            return Optional.empty();
        }
        // Every disk that knows how a run was submitted says the same.
        Map<String, Boolean> mayHaveKey = knownOn(ledger, _ -> true, IndexProgress::exceeds)
                .filter(known -> ledger.runWithIdentity(known.getKey())
                        .map(run -> run.origin().equals(Origin.UNKNOWN))
                        .orElse(true))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, known -> known.getValue().mayHaveKey(key), Boolean::logicalAnd));
        String doubt = "the key " + key + " may belong to a run that the cluster has forgotten, and that ";
        if (mayHaveKey.containsValue(true)) {
            return Optional.of(new Reply.Refused(doubt + "a disk knows; run `idem cluster recover`"));
        }
        return ledger.roster().disks().stream()
                .filter(node -> (!node.standing().isRetired() || isMissed(node, ledger))
                        && node.account() == DiskReconciliation.AHEAD
                        && reportOf(node) == null)
                .findFirst()
                .map(node -> switch (node.standing()) {
                    case LIVE -> new Reply.NotYet(doubt + node.address() + " has yet to tell of");
                    case SUSPECTED ->
                        new Reply.Refused(
                                doubt + node.address() + " knows; start that node, and run `idem cluster recover`");
                    default ->
                        new Reply.Refused(
                                doubt + "the disk which was at " + node.address()
                                        + " knows; start a node on that disk, unless it is lost for good, and run `idem cluster recover`");
                });
    }

    /** Says how a disk's index compares with the ledger, as far as this leader has heard. */
    public DiskReconciliation accountOf(NodeRecord node, Ledger ledger) {
        if (!forgottenOn(ledger, node::equals).isEmpty()) {
            return DiskReconciliation.AHEAD;
        }
        IndexSummary report = reportsByNode.get(node.node());
        return report != null && report.whole() ? DiskReconciliation.RECONCILED : DiskReconciliation.OPEN;
    }

    /** Says why a node that is leaving may hold results that the ledger does not name, if it may. */
    public Optional<String> obstacle(NodeRecord leaving, Ledger ledger) {
        IndexSummary report = reportsByNode.get(leaving.node());
        if (leaving.isLive() && report == null) {
            return Optional.of("it has not yet said which runs its disk knows");
        }
        if (leaving.isLive() && report != null && !report.whole()) {
            return Optional.of(
                    "its index can't be read, so it may hold results that the cluster has forgotten; if that lasts, stop it, remove it with --lost, and keep its folder");
        }
        return surelyForgotten(ledger)
                .map(run -> "a disk knows more of run " + run
                        + " than the cluster does, so first run `idem cluster recover`")
                .or(() -> forgottenOn(ledger, node -> node.disk() == leaving.disk()).keySet().stream()
                        .findFirst()
                        .map(run -> "its disk knows more of run " + run + " than the cluster does, so first run"
                                + " `idem cluster recover`; if that leaves a result out, stop the node, remove it with"
                                + " --lost, and keep its folder"))
                .or(() -> awaitedReport(ledger)
                        .map(node -> node.address() + " has not yet said which runs its disk knows"));
    }

    public CompletableFuture<Reply> list(Request.Listing request) {
        return term.read()
                .thenApply(ledger -> ledger.runWithIdentity(request.identity())
                        .<Reply>map(
                                run -> new Reply.Listed(run.listing().slice(request.first(), IndexUpdate.MOST_RESULTS)))
                        .orElseGet(() -> ledger.deletions().tombstones().cover(request.identity(), request.serial())
                                ? new Reply.Refused("it has been deleted")
                                : new Reply.NotYet("it has no such run")));
    }

    public CompletableFuture<Reply> listSmall(List<String> identities) {
        return term.read().thenApply(ledger -> {
            List<RunListing> runs = new ArrayList<>();
            int room = 2 * IndexUpdate.MOST_RESULTS;
            for (String identity : identities) {
                RunRecord run = ledger.runWithIdentity(identity).orElse(null);
                if (run != null && run.state().results().size() < Math.min(room, IndexUpdate.MOST_RESULTS)) {
                    runs.add(run.listing());
                    room -= run.state().results().size();
                }
            }
            return new Reply.SmallListings(runs);
        });
    }

    /** Commits only the parts that the ledger lacks. Even none has every run reported to the archive again, as any recovery must. */
    public CompletableFuture<Reply> restore(List<Entry.Restore> parts) {
        return term.read()
                .thenCompose(ledger -> term.loop().offload(() -> ledger.lackedOf(parts)))
                .thenComposeAsync(
                        lacked -> lacked.isEmpty()
                                        && term.ledger()
                                                        .deletions()
                                                        .rule()
                                                        .archived()
                                                        .count()
                                                == 0
                                ? CompletableFuture.completedFuture(new Reply.Done())
                                : commit(new Entry.RestoreAll(lacked, true)),
                        term.loop());
    }

    /** Repeats what a disk knows. Every hold is first put where a deletion yields to it. */
    public CompletableFuture<Reply> add(Tombstones found) {
        return term.commit(new Entry.AdoptHolds()).thenCompose(_ -> commit(new Entry.AddTombstones(found)));
    }

    public CompletableFuture<Reply> confirm(ClusterGeneration wanted) {
        return term.read()
                .thenApply(_ -> generation.equals(wanted)
                        ? new Reply.Done()
                        : new Reply.Refused("it is of generation " + generation));
    }

    public CompletableFuture<Reply> end(long nowMs) {
        return commit(new Entry.EndRecovery(generation, false, nowMs));
    }

    public CompletableFuture<Reply> commit(Entry entry) {
        return term.commitLarge(entry).thenApply(_ -> new Reply.Done());
    }

    private SortedMap<String, Long> runsOn(
            Ledger ledger, Predicate<NodeRecord> which, BiPredicate<IndexProgress, RunRecord> exceeds) {
        return knownOn(ledger, which, exceeds)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, known -> known.getValue().number(), Math::max, TreeMap::new));
    }

    /** A disk that has been removed has been given up, with all that it knew. */
    private Stream<Map.Entry<String, IndexProgress>> knownOn(
            Ledger ledger, Predicate<NodeRecord> which, BiPredicate<IndexProgress, RunRecord> exceeds) {
        return ledger.roster().disks().stream()
                .filter(which.and(node -> !isGivenUp(node, ledger)))
                .flatMap(node -> Stream.ofNullable(reportOf(node)))
                .flatMap(report -> report.known().entrySet().stream())
                .filter(known -> !ledger.deletions()
                        .tombstones()
                        .cover(known.getKey(), known.getValue().serial()))
                .filter(known -> ledger.runWithIdentity(known.getKey())
                        .map(run -> exceeds.test(known.getValue(), run))
                        .orElse(true));
    }

    private static boolean isGivenUp(NodeRecord node, Ledger ledger) {
        return switch (node.standing()) {
            case LIVE, SUSPECTED -> false;
            case REMOVED -> true;
            case FORGOTTEN -> !isMissed(node, ledger);
            case REPLACED ->
                node.changedAt() < ledger.roster().leaderHistory().recovered().version();
        };
    }

    private static boolean isMissed(NodeRecord node, Ledger ledger) {
        return node.vanishedAheadSinceRecovery(ledger.roster().leaderHistory());
    }

    private Stream<NodeRecord> unheard(Ledger ledger) {
        return ledger.roster().disks().stream()
                .filter(node -> node.isServer()
                        && !node.standing().isRetired()
                        && DrainAudit.isInDoubt(node, ledger)
                        && !reportsByNode.containsKey(node.node()));
    }

    private Optional<NodeRecord> awaitedReport(Ledger ledger) {
        return unheard(ledger)
                .filter(node -> node.isLive() && node.account() == DiskReconciliation.AHEAD)
                .findFirst();
    }

    private @Nullable IndexSummary reportOf(NodeRecord node) {
        return reportsByNode.getOrDefault(node.node(), reportsByNode.get(node.former()));
    }

    private boolean isUnusable() {
        return generation.isAfter(term.ledger().generation()) || forkedAt() != null;
    }

    private boolean hasGoneBack() {
        return closing.state() != Future.State.SUCCESS || term.ledger().roster().restored();
    }

    private @Nullable Address forkedAt() {
        Address recorded = term.ledger().roster().leaderHistory().forkedAt();
        return recorded != null ? recorded : halting;
    }
}
