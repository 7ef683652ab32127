package idem.cluster.leader.voters;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.CopyCensus;
import idem.cluster.leader.copies.CurrentPolicy;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.store.BlobTable;
import idem.cluster.store.CopyRule;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a change of the voters back until no majority of the next voters lacks a durable blob. Otherwise the group would bear losses
 * that its results don't. Only the control thread may call it.
 *
 * <p>It first tells the policy who is to vote. Puts and repair then take the blobs there, and a first pass waits for those of that moment. Saves go on
 * as before, since that pass may never end. After it they need the next voters' quorum too, and a second pass finds what was saved in between.
 * The holders are asked, since one on record may have lost its copy.
 */
public final class ChangeAudit {
    /**
     * What one attempt's findings hold for.
     *
     * @param nodes those of the next voters that have joined
     * @param emptied those of the next voters that are in no majority, since their replicas are gone
     */
    private record Basis(List<Address> next, List<NodeRecord> nodes, Set<Address> emptied) {}

    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(20);

    private final Term term;
    private final CurrentPolicy policy;
    private final BlobTracker blobs;
    private final CopyCensus census;
    private final ReplicationCheck replicationCheck;
    private final RecoveryHandler recovery;
    private @Nullable Attempt attempt;

    public ChangeAudit(
            Term term,
            CurrentPolicy policy,
            BlobTracker blobs,
            CopyCensus census,
            ReplicationCheck replicationCheck,
            RecoveryHandler recovery) {
        this.term = term;
        this.policy = policy;
        this.blobs = blobs;
        this.census = census;
        this.replicationCheck = replicationCheck;
        this.recovery = recovery;
    }

    /** Says whether these nodes may become the voters now, and works towards that. It must be asked until they may. */
    boolean allows(List<Address> next, Set<Address> emptied, Roster roster) {
        var basis = new Basis(
                next,
                next.stream().flatMap(node -> roster.serverAt(node).stream()).toList(),
                emptied);
        boolean holdsSavesUp = policy.isBinding() && !isAdvancing();
        if (attempt == null
                || !attempt.basis.equals(basis)
                || attempt.step.isCompletedExceptionally()
                || holdsSavesUp) {
            policy.expect(next);
            attempt = new Attempt(basis);
        }
        if (!policy.isBinding() && attempt.advance()) {
            policy.bind();
            attempt = new Attempt(basis);
        }
        // Nothing is repaired in a recovery, and what that finds has as few copies as survived.
        return recovery.isUnderWay() || (policy.isBinding() && attempt.advance());
    }

    /** Hears that the change has been made, or is not wanted any more. */
    void end() {
        attempt = null;
        policy.expect(List.of());
    }

    /** Says whether a change is being prepared, and has lately come nearer. If not, a node that needs copies may have no room. */
    boolean isAdvancing() {
        return attempt != null && (!awaitsCopies() || term.loop().nanoTime() - attempt.advancedAtNs < STALL_NS);
    }

    /** Says whether a change is waiting for repair. */
    boolean awaitsCopies() {
        return attempt != null && attempt.lacking != null && !attempt.lacking.isEmpty();
    }

    private final class Attempt {
        private final Basis basis;

        /** An entry that changes nothing. Whatever was proposed by the earlier policy comes before it. */
        private final CompletableFuture<Long> barrier =
                term.commit(new Entry.MoveAll(List.of())).thenApply(Ledger::version);

        private CompletableFuture<?> step = barrier;

        /** The hashes of the blobs that are short of copies, once all have been looked at. */
        private @Nullable List<String> lacking;

        private long advancedAtNs;

        Attempt(Basis basis) {
            this.basis = basis;
        }

        boolean advance() {
            if (lacking != null && lacking.isEmpty()) {
                return true;
            }
            if (step.isDone() && !replicationCheck.isNamingFromBefore(barrier.join())) {
                step = lacking == null
                        ? review()
                        : term.loop().pause(Timeouts.RETRY).thenComposeAsync(_ -> review(), term.loop());
            }
            return false;
        }

        private CompletableFuture<Void> review() {
            Ledger ledger = term.ledger();
            CopyRule rule = policy.of(ledger.roster()).nextQuorum();
            List<String> before = lacking;
            List<String> left = new ArrayList<>();
            return census.count(ledger)
                    .thenCompose(count -> term.loop().offload(() -> {
                        BlobTable table = blobs.of(ledger);
                        // A blob of which no copy can be reached would hold the change back for ever.
                        Stream<BlobRef> open = (before == null ? table.hashes() : before)
                                .stream()
                                        .filter(sha256 -> !count.unreachable().contains(sha256))
                                        .flatMap(sha256 -> Stream.ofNullable(table.find(sha256)));
                        return inPlaceByTheLedger(open, rule, left);
                    }))
                    .thenComposeAsync(
                            recorded -> replicationCheck.shortOfCopies(
                                    recorded,
                                    (blob, witnesses) -> areEnough(blob, witnesses, rule),
                                    () -> equals(attempt)),
                            term.loop())
                    .thenAcceptAsync(
                            unconfirmed -> {
                                left.addAll(unconfirmed);
                                lacking = left;
                                if (before == null || left.size() < before.size()) {
                                    advancedAtNs = term.loop().nanoTime();
                                }
                            },
                            term.loop());
        }

        /** Gives each only those of its holders that are to vote, and adds the other blobs' hashes to the {@code rest}. */
        private List<BlobRef> inPlaceByTheLedger(Stream<BlobRef> some, CopyRule rule, Collection<String> rest) {
            List<Integer> voting = basis.nodes.stream().map(NodeRecord::disk).toList();
            List<BlobRef> inPlace = new ArrayList<>();
            some.forEach(blob -> {
                List<Integer> holders =
                        blob.holders().stream().filter(voting::contains).toList();
                if (areEnough(blob, holders, rule)) {
                    inPlace.add(new BlobRef(blob.sha256(), blob.size(), holders));
                } else {
                    rest.add(blob.sha256());
                }
            });
            return inPlace;
        }

        /**
         * A holder that is down counts, since no majority has it unless it returns. So does a voter whose replica is gone. The first of
         * two lost voters is thus replaced at once, and the group never bears fewer losses than the blobs do.
         */
        private boolean areEnough(BlobRef blob, List<Integer> witnesses, CopyRule rule) {
            return !rule.wantsMoreThan(basis.nodes.stream()
                    .filter(node -> basis.emptied.contains(node.address())
                            || (node.isLive() ? witnesses : blob.holders()).contains(node.disk()))
                    .map(NodeRecord::disk)
                    .toList());
        }
    }
}
