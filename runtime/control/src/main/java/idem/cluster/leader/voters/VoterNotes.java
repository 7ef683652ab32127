package idem.cluster.leader.voters;

import idem.cluster.consensus.Quorum;
import idem.cluster.leader.Term;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.RoundBatcher;
import idem.cluster.time.Timeouts;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A leader's dealings with the voters' {@link idem.cluster.consensus.ProgressNote}s. A majority has noted whatever a client is told,
 * and each leader first reads the notes of a majority. So it notices if the data folders have lost anything that a client knows.
 * Unless it says otherwise, a method must be called on the control thread.
 */
public final class VoterNotes {
    /** A round that takes longer holds up no other, so that a reply waits for two slow notes at most. */
    private static final Duration LATE = Duration.ofMillis(500);

    private final Term term;
    private final Calls calls;
    private final RecoveryHandler recovery;
    private final RoundBatcher rounds;
    private volatile @Nullable CompletableFuture<?> reading;
    private volatile CompletableFuture<?> latestRound = CompletableFuture.completedFuture(null);
    private volatile boolean late;
    private long notedVersion = -1;

    public VoterNotes(Term term, Calls calls, RecoveryHandler recovery) {
        this.term = term;
        this.calls = calls;
        this.recovery = recovery;
        rounds = new RoundBatcher(this::raise);
    }

    /** Completes on the control thread, once the ledger has been compared with a majority's notes. A try that failed is made again. */
    public CompletableFuture<?> read() {
        CompletableFuture<?> latest = reading;
        if (latest == null || latest.isCompletedExceptionally()) {
            Map<VoterId, CompletableFuture<Reply.Inherited>> notes = new HashMap<>();
            latest = Quorum.among(
                            term.voter().configuration(),
                            voter -> notes.computeIfAbsent(voter, this::read).thenApply(_ -> true))
                    .thenCompose(_ -> doubtHoldsIfCold(notes.values()));
            reading = latest;
        }
        return latest;
    }

    /** May be called from any thread. */
    public boolean areRead() {
        CompletableFuture<?> latest = reading;
        return latest != null && latest.state() == Future.State.SUCCESS;
    }

    /** Says whether replies are being held up by notes that are slow, or fail. May be called from any thread. */
    public boolean areLate() {
        return late && latestRound.state() != Future.State.SUCCESS;
    }

    /** Holds a reply to a client back until a majority has noted all that it may show. */
    public CompletableFuture<Reply> cover(Request.ForLeader request, CompletableFuture<Reply> answer) {
        return switch (request) {
            case Request.Join _,
                    Request.Ready _,
                    Request.HoldsReplica _,
                    Request.Leave _,
                    Request.UpdateIndex _,
                    Request.Locate _,
                    Request.GiveUp _,
                    Request.ListRevoked _,
                    Request.Revoke _,
                    Request.NoteIssued _,
                    Request.SuspendDeletions _,
                    Request.Unanswered _,
                    Request.ConfirmGroup _,
                    Request.AdmitOtherFoundings _,
                    Request.Restore _,
                    Request.Mend _,
                    Request.SmallListings _,
                    Request.Listing _ -> answer;
            // It has been noted while the disks were confirming it.
            case Request.Watch _ -> answer;
            default -> answer.thenComposeAsync(this::onceNoted, term.loop());
        };
    }

    /** Does the same for a reply that has just been made. */
    public CompletableFuture<Reply> onceNoted(Reply reply) {
        if (reply instanceof Reply.NotYet || reply instanceof Reply.Redirect) {
            return CompletableFuture.completedFuture(reply);
        }
        return noted().thenApply(_ -> reply)
                .exceptionallyCompose(_ -> term.read().thenApply(_ -> Reply.NotYet.UNNOTED));
    }

    /** Completes once a majority has noted all that the ledger holds now. */
    public CompletableFuture<?> noted() {
        return term.ledger().version() <= notedVersion
                ? CompletableFuture.completedFuture(null)
                : rounds.next().thenCompose(_ -> latestRound);
    }

    /** It comes before any node is told of this leader's progress, after which that no longer counts as cold. */
    private CompletableFuture<?> doubtHoldsIfCold(Collection<CompletableFuture<Reply.Inherited>> notes) {
        Ledger ledger = term.ledger();
        if (!ledger.deletions().rule().isOn() || ledger.runs().isEmpty() || outlivedAnyRestore(notes)) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.allOf(notes.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null)
                .thenComposeAsync(
                        _ -> outlivedAnyRestore(notes)
                                ? CompletableFuture.completedFuture(ledger)
                                : term.commit(
                                        new Entry.ColdStart(term.loop().random().nextLong() | 1)),
                        term.loop());
    }

    /** Says whether every majority has a voter whose note has been in its machine's memory, where no restore takes it back. */
    private static boolean outlivedAnyRestore(Collection<CompletableFuture<Reply.Inherited>> notes) {
        long warm = notes.stream()
                .filter(note -> note.state() == Future.State.SUCCESS
                        && !note.resultNow().isCold())
                .count();
        return 2 * warm >= notes.size();
    }

    private CompletableFuture<Reply.Inherited> read(VoterId voter) {
        return calls.send(voter.address(), new Request.ReadProgress(), Timeouts.ANSWER)
                .thenApply(Reply.Inherited.class::cast)
                .thenApplyAsync(
                        found -> {
                            if (found.accepted() || found.note().isLostBy(term.ledger())) {
                                var _ = recovery.wentBack();
                            }
                            return found;
                        },
                        term.loop());
    }

    private CompletableFuture<?> raise() {
        var note = new Request.NoteProgress(term.watermark());
        CompletableFuture<?> round = Quorum.among(
                        term.voter().configuration(),
                        voter -> calls.send(voter.address(), note, Timeouts.NOTE)
                                .thenApply(Reply.Done.class::isInstance))
                .thenRunAsync(
                        () -> notedVersion =
                                Math.max(notedVersion, note.watermark().version()),
                        term.loop());
        latestRound = round;
        return term.loop().limit(round.copy(), LATE).handle((_, failure) -> late = failure != null);
    }
}
