package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term in which a {@link ModelReplica} leads. */
final class ModelLeader {
    private static final Duration HEARTBEAT_GAP = Duration.ofMillis(400);

    private final ModelReplica replica;
    private final Loop loop;
    private final long term;
    private final Map<VoterId, Long> confirmed = new HashMap<>();
    private final Set<VoterId> beingCalled = new HashSet<>();
    private final Map<Long, CompletableFuture<Void>> proposals = new TreeMap<>();
    private final Set<VoterId> withoutSender = new HashSet<>();
    private final long firstIndex;
    private LogEntry last;
    private @Nullable LogEntry applied;
    /** The seats that a change under way is to end with. */
    private List<VoterId> wanted = List.of();

    private CompletableFuture<Void> reseated = new CompletableFuture<>();
    private boolean over;

    ModelLeader(ModelReplica replica, Loop loop, long term) {
        this.replica = replica;
        this.loop = loop;
        this.term = term;
        last = replica.log(null, replica.seating());
        firstIndex = last.position.index();
    }

    void begin() {
        if (!over) {
            replicate();
            loop.after(HEARTBEAT_GAP, this::begin);
        }
    }

    boolean isReady() {
        return applied != null;
    }

    Optional<VoterConfiguration> committedSeating() {
        return Optional.ofNullable(applied)
                .map(entry -> entry.seating)
                .filter(seating -> seating.equals(last.seating) && !seating.isChanging());
    }

    List<VoterId> neglected() {
        return last.seating.seats().stream().filter(withoutSender::contains).toList();
    }

    CompletableFuture<?> propose(Entry change) {
        var proposal = new CompletableFuture<Void>();
        last = replica.log(change, last.seating);
        proposals.put(last.position.index(), proposal);
        replicate();
        return proposal;
    }

    CompletableFuture<?> reseat(List<VoterId> seats) {
        if (!wanted.isEmpty() || committedSeating().isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("another change is under way"));
        }
        wanted = seats.stream().sorted(Comparator.comparing(VoterId::id)).toList();
        reseated = new CompletableFuture<>();
        for (VoterId seat : wanted) {
            if (!last.seating.seats().contains(seat) && replica.losesSender()) {
                // With no sender to wait for, Ratis takes the seat to have caught up.
                withoutSender.add(seat);
                confirmed.put(seat, -1L);
            }
        }
        replicate();
        return reseated;
    }

    void end() {
        over = true;
        var why = new IOException("term " + term + " is over");
        List.copyOf(proposals.values()).forEach(proposal -> proposal.completeExceptionally(why));
        reseated.completeExceptionally(why);
    }

    private void replicate() {
        confirmed.put(replica.seat(), last.position.index());
        Stream.concat(last.seating.all().stream(), wanted.stream())
                .filter(seat -> !seat.equals(replica.seat()))
                .forEach(this::sendTo);
        loop.execute(this::advance);
    }

    private void sendTo(VoterId follower) {
        if (withoutSender.contains(follower) || !beingCalled.add(follower)) {
            return;
        }
        LogEntry sent = last;
        var _ = replica.call(follower, new RaftCall.Append(term, replica.seat().address(), sent.id))
                .thenAccept(granted -> {
                    beingCalled.remove(follower);
                    if (granted && !over) {
                        confirmed.put(follower, sent.position.index());
                        if (!sent.equals(last)) {
                            sendTo(follower);
                        }
                        advance();
                    }
                });
    }

    private void advance() {
        for (LogEntry entry : last.since(applied == null ? firstIndex - 1 : applied.position.index())) {
            long index = entry.position.index();
            if (over || !ModelReplica.isMajority(last.seating, seat -> confirmed.getOrDefault(seat, -1L) >= index)) {
                break;
            }
            applied = entry;
            replica.apply(entry);
            Optional.ofNullable(proposals.remove(index))
                    .ifPresent(proposal -> loop.execute(() -> proposal.complete(null)));
        }
        if (!over && applied != null && applied.seating.equals(last.seating)) {
            continueChange();
        }
    }

    private void continueChange() {
        VoterConfiguration seating = last.seating;
        if (seating.isChanging()) {
            configure(new VoterConfiguration(seating.seats(), List.of()));
        } else if (!seating.seats().contains(replica.seat())) {
            replica.stepDown();
        } else if (wanted.equals(seating.seats())) {
            wanted = List.of();
            reseated.complete(null);
        } else if (!wanted.isEmpty()
                && wanted.stream().allMatch(seat -> seating.seats().contains(seat) || confirmed.containsKey(seat))) {
            configure(new VoterConfiguration(wanted, seating.seats()));
        }
    }

    private void configure(VoterConfiguration next) {
        last = replica.log(null, next);
        replicate();
    }
}
