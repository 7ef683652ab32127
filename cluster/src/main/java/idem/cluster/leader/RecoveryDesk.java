package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Keeps the disks' indexes supplied with the ledger's runs, and takes the runs back from them in a recovery. */
final class RecoveryDesk {
    private static final Reply.NotYet UNFINISHED =
            new Reply.NotYet("a recovery has not ended; if none is under way, run `idem cluster recover` again");

    private final Term term;
    private final Era era;

    /** The identities of the runs in any index. */
    private final Set<String> indexed = ConcurrentHashMap.newKeySet();

    RecoveryDesk(Term term, Era era) {
        this.term = term;
        this.era = era;
    }

    static Reply.NotYet haltedBy(Address node) {
        return new Reply.NotYet(
                "the control group has halted, since the disk at " + node + " knows of entries that it lacks,"
                        + " as when voters come back with old disks; run `idem cluster recover " + node
                        + "` to keep the runs of both");
    }

    /** Says why requests are held back. May be called from any thread. */
    Reply.NotYet delay() {
        Address forkedAt = term.ledger().roster().lineage().forkedAt();
        return forkedAt == null ? UNFINISHED : haltedBy(forkedAt);
    }

    /** Says whether the ledger may still lack runs that the disks hold. May be called from any thread. */
    boolean isUnderWay() {
        return era.isAfter(term.ledger().era())
                || term.ledger().roster().lineage().forkedAt() != null;
    }

    boolean holdsBack(Request.ForLeader request) {
        return isUnderWay()
                && switch (request) {
                    case Request.Submit _,
                            Request.Watch _,
                            Request.Cancel _,
                            Request.Status _,
                            Request.Locate _,
                            Request.Drained _,
                            Request.Remove _,
                            Request.UpdateIndex _ -> true;
                    default -> false;
                };
    }

    /** Needs no quorum: whatever a leader has applied was committed, even if it has since been deposed. */
    CompletableFuture<Reply> updateIndex(Request.UpdateIndex request) {
        Ledger ledger = term.ledger();
        return term.loop().offload(() -> {
            indexed.addAll(request.held().keySet());
            return new Reply.IndexUpdates(IndexUpdate.between(request.held(), ledger));
        });
    }

    /** Lists the runs that a disk knows and the ledger does not, as after the voters were restored from a backup. */
    List<String> forgotten(Ledger ledger) {
        Set<String> known = ledger.runs().stream().map(RunRecord::identity).collect(Collectors.toSet());
        return indexed.stream().filter(run -> !known.contains(run)).sorted().toList();
    }

    CompletableFuture<Reply> end() {
        return commit(new Entry.EndRecovery(era));
    }

    CompletableFuture<Reply> commit(Entry entry) {
        return term.commitLarge(entry).thenApply(_ -> new Reply.Done());
    }
}
