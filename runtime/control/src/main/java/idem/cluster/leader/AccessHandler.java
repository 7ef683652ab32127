package idem.cluster.leader;

import idem.cluster.access.Change;
import idem.cluster.access.Permissions;
import idem.cluster.access.RevocationLease;
import idem.cluster.leader.voters.VoterIndexes;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.WitnessRecord;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import idem.cluster.transport.Signatures;
import idem.cluster.transport.Signed;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Comes before the leader's other handlers. It keeps a submitter to its own runs, and has a majority of the voters log each change
 * before that is made. Only the control thread may call it.
 */
final class AccessHandler {
    private static final int MOST_UNDECIDED = 4_096;

    private record Asked(Principal who, String action) {}

    private record Attempt(Change change, boolean isLogged) {}

    private final Term term;
    private final VoterIndexes voters;
    private final LongSupplier wallClockMs;
    private final Function<Request.ForLeader, CompletableFuture<Reply>> handlers;

    /** The changes that a client was told to ask for again, as it may many times a second. */
    private final SequencedMap<Asked, Attempt> undecided = new LinkedHashMap<>();

    private long changes;

    AccessHandler(
            Term term,
            VoterIndexes voters,
            LongSupplier wallClockMs,
            Function<Request.ForLeader, CompletableFuture<Reply>> handlers) {
        this.term = term;
        this.voters = voters;
        this.wallClockMs = wallClockMs;
        this.handlers = handlers;
    }

    CompletableFuture<Reply> answer(Principal who, Request.ForLeader request) {
        if (request instanceof Request.UpdateIndex update && !who.mayLead()) {
            return handlers.apply(update.onAWorkersWord(isServer(update.node())));
        }
        return Change.actionOf(request)
                .map(action -> logAndMake(new Asked(who, action), request))
                .orElseGet(() -> handlers.apply(request));
    }

    /** The voters tell the other nodes. */
    CompletableFuture<Reply> revoke(String serial) {
        if (!Principal.SERIAL.matcher(serial).matches()) {
            return now(new Reply.Refused("a serial is 16 hex digits; `idem cluster certificates` lists them"));
        }
        return voters.syncOnMajority(new Request.SyncRevocation(serial))
                .thenCompose(synced -> synced
                        ? term.loop().pause(RevocationLease.LENGTH).thenApply(_ -> new Reply.Done())
                        : now(new Reply.NotYet("too few of the voters' disks have noted the revocation")));
    }

    Set<String> revoked() {
        return voters.calls().revoked();
    }

    /** Each voter sends its revocations ahead of its answers, so the leader has those of the majority that confirms it. */
    CompletableFuture<Reply> listRevoked() {
        return term.read().thenApply(_ -> new Reply.Revoked(voters.calls().revoked()));
    }

    /** The ledger first notes that signing has begun, but full disks must not keep a client from its status. */
    CompletableFuture<Reply> signHolds(Request.SignHolds asked) {
        Signatures keys = voters.calls().signatures().orElse(null);
        if (keys == null) {
            return now(new Reply.Refused("this cluster has no certificates, and so signs nothing"));
        }
        boolean isFirst = !term.ledger().deletions().safeguards().signsHolds();
        CompletableFuture<?> noted = isFirst
                ? term.loop()
                        .limit(
                                term.commit(new Entry.AddTombstones(Tombstones.SIGNING_HOLDS))
                                        .copy(),
                                Timeouts.ANSWER)
                        .handle((_, _) -> true)
                : CompletableFuture.completedFuture(true);
        return noted.thenCompose(_ -> term.loop()
                        .offload(() -> asked.earlier().stream()
                                .filter(keys::isByServer)
                                .toList()))
                .thenComposeAsync(
                        earlier -> revokeAgain(earlier, keys)
                                .thenComposeAsync(_ -> handlers.apply(new Request.Status()), term.loop())
                                .thenCompose(reply -> reply instanceof Reply.Status(ClusterStatus status)
                                        ? term.loop()
                                                .offload(() -> signed(
                                                        earlier,
                                                        isFirst ? asked.unsigned() : HoldsAndCancels.NONE,
                                                        status,
                                                        keys))
                                        : now(reply)),
                        term.loop());
    }

    /** Repeats the revocations that a restore has undone. A server that has been revoked could otherwise revoke all others. */
    private CompletableFuture<?> revokeAgain(List<Signed> earlier, Signatures keys) {
        Set<String> known = revoked();
        List<Signed> believed = earlier.stream()
                .filter(part -> !known.contains(keys.serialOfSigner(part)))
                .toList();
        Set<String> forgotten = new HashSet<>(WitnessRecord.sumOf(believed).revoked());
        forgotten.removeAll(known);
        // The next record must have them even if the voters' disks refuse them.
        voters.calls().takeAsRevoked(forgotten);
        return CompletableFuture.allOf(forgotten.stream().map(this::revoke).toArray(CompletableFuture<?>[]::new));
    }

    private static Reply signed(List<Signed> earlier, HoldsAndCancels unsigned, ClusterStatus status, Signatures keys) {
        Set<String> runs = new HashSet<>(status.forgotten());
        status.runs().forEach(run -> runs.add(run.identity()));
        HoldsAndCancels holds = WitnessRecord.sumOf(earlier)
                .holds()
                .plus(status.holdsAndCancels())
                .plus(unsigned.onlyCancelsOutside(runs));
        return new Reply.SignedHolds(keys.sign(WitnessRecord.CODEC.encode(new WitnessRecord(holds, status.revoked()))));
    }

    private boolean isServer(int node) {
        return term.ledger().roster().disks().stream()
                .anyMatch(known -> known.isServer() && (known.node() == node || known.former() == node));
    }

    private CompletableFuture<Reply> logAndMake(Asked asked, Request.ForLeader request) {
        Attempt earlier = undecided.remove(asked);
        Change change = earlier != null
                ? earlier.change()
                : Change.asked(term.nonce(), changes++, wallClockMs.getAsLong(), asked.who(), asked.action());
        CompletableFuture<Boolean> logged =
                earlier != null && earlier.isLogged() ? CompletableFuture.completedFuture(true) : log(change);
        return logged.thenComposeAsync(
                        isLogged -> isLogged
                                ? make(asked.who(), request)
                                : term.read()
                                        .thenApply(
                                                _ -> new Reply.NotYet("too few of the voters have logged the request")),
                        term.loop())
                .whenCompleteAsync(
                        (reply, _) -> conclude(asked, new Attempt(change, logged.resultNow()), reply), term.loop());
    }

    private CompletableFuture<Reply> make(Principal who, Request.ForLeader asked) {
        Request.ForLeader request = asked instanceof Request.Submit submit ? inNameOf(who, submit) : asked;
        if (who.role().includes(request instanceof Request.Submit ? Role.NODE : Role.OPERATOR)) {
            return handlers.apply(request);
        }
        return term.read()
                .thenCompose(ledger -> Permissions.objectionTo(who, request, ledger)
                        .filter(_ -> !who.role().includes(Role.OPERATOR))
                        .or(() -> Permissions.objectionToIdentity(asked, ledger))
                        .map(why -> now(new Reply.Refused(why)))
                        .orElseGet(() -> handlers.apply(request)));
    }

    /** A first state can hold what no checked program could make, so only a client that could be a node may supply one. */
    private static Request.Submit inNameOf(Principal who, Request.Submit submit) {
        Request.WiringTerms asked = Objects.requireNonNullElse(
                submit.terms(), new Request.WiringTerms(new Request.Cut(1, 1), false, List.of()));
        Request.WiringTerms terms = who.role().includes(Role.NODE) && !asked.isOnly()
                ? null
                : new Request.WiringTerms(asked.cut(), asked.isOnly(), who.places(), asked.limitMs());
        return new Request.Submit(
                submit.identity(),
                submit.origin().submittedBy(who.name()),
                submit.state(),
                submit.stamp(),
                null,
                terms);
    }

    private void conclude(Asked asked, Attempt attempt, @Nullable Reply reply) {
        Optional<String> outcome = Optional.ofNullable(reply).flatMap(AccessHandler::outcomeOf);
        if (outcome.isPresent()) {
            var _ = log(attempt.change().ended(outcome.get()));
        } else {
            undecided.put(asked, attempt);
            if (undecided.size() > MOST_UNDECIDED) {
                undecided.pollFirstEntry();
            }
        }
    }

    private static Optional<String> outcomeOf(Reply reply) {
        return switch (reply) {
            case Reply.Done _ -> Optional.of("done");
            case Reply.Submitted submitted -> Optional.of("done: run " + submitted.run());
            case Reply.Refused(String why) -> Optional.of("refused: " + why);
            case Reply.KeyTaken(String why) -> Optional.of("refused: " + why);
            case Reply.Unfit _ -> Optional.of("refused: its program or input is unfit");
            default -> Optional.empty();
        };
    }

    private CompletableFuture<Boolean> log(Change change) {
        return voters.syncOnMajority(new Request.KeepChanges(List.of(change)));
    }

    private static CompletableFuture<Reply> now(Reply reply) {
        return CompletableFuture.completedFuture(reply);
    }
}
