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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term in which a {@link ModelReplica} leads. */
final class ModelLeader {
    private static final Duration HEARTBEAT_GAP = Duration.ofMillis(400);

    private final ModelReplica own;
    private final Loop loop;
    private final long term;
    private final Map<VoterId, Long> confirmed = new HashMap<>();
    private final Set<VoterId> beingCalled = new HashSet<>();
    private final Map<Long, CompletableFuture<Void>> proposals = new TreeMap<>();
    private final Set<VoterId> withoutSender = new HashSet<>();
    private final long firstIndex;
    private LogEntry last;
    private @Nullable LogEntry applied;
    /** The replicas that a change under way is to end with. */
    private List<VoterId> wanted = List.of();

    private CompletableFuture<Void> reconfigured = new CompletableFuture<>();
    private boolean over;

    ModelLeader(ModelReplica own, Loop loop, long term) {
        this.own = own;
        this.loop = loop;
        this.term = term;
        last = own.log(null, own.configuration());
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

    Optional<VoterConfiguration> committedConfiguration() {
        return Optional.ofNullable(applied)
                .map(entry -> entry.configuration)
                .filter(configuration -> configuration.equals(last.configuration) && !configuration.isChanging());
    }

    List<VoterId> neglected() {
        return last.configuration.replicas().stream()
                .filter(withoutSender::contains)
                .toList();
    }

    Map<String, Long> progress() {
        return confirmed.entrySet().stream()
                .collect(Collectors.toMap(replica -> replica.getKey().id(), Map.Entry::getValue, Math::max));
    }

    CompletableFuture<?> propose(Entry change) {
        var proposal = new CompletableFuture<Void>();
        last = own.log(change, last.configuration);
        proposals.put(last.position.index(), proposal);
        replicate();
        return proposal;
    }

    CompletableFuture<?> reconfigure(List<VoterId> replicas) {
        if (!wanted.isEmpty() || committedConfiguration().isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("another change is under way"));
        }
        wanted = replicas.stream().sorted(Comparator.comparing(VoterId::id)).toList();
        reconfigured = new CompletableFuture<>();
        for (VoterId replica : wanted) {
            if (!last.configuration.replicas().contains(replica) && own.losesSender()) {
                // With no sender to wait for, Ratis takes the replica to have caught up.
                withoutSender.add(replica);
                confirmed.put(replica, -1L);
            }
        }
        replicate();
        return reconfigured;
    }

    void end() {
        over = true;
        var why = new IOException("term " + term + " is over");
        List.copyOf(proposals.values()).forEach(proposal -> proposal.completeExceptionally(why));
        reconfigured.completeExceptionally(why);
    }

    private void replicate() {
        confirmed.put(own.replica(), last.position.index());
        Stream.concat(last.configuration.all().stream(), wanted.stream())
                .filter(replica -> !replica.equals(own.replica()))
                .forEach(this::sendTo);
        loop.execute(this::advance);
    }

    private void sendTo(VoterId follower) {
        if (withoutSender.contains(follower) || !beingCalled.add(follower)) {
            return;
        }
        LogEntry sent = last;
        var _ = own.call(follower, new RaftCall.Append(term, own.replica().address(), sent.id))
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
            if (over
                    || !ModelReplica.isMajority(
                            last.configuration, replica -> confirmed.getOrDefault(replica, -1L) >= index)) {
                break;
            }
            applied = entry;
            own.apply(entry);
            Optional.ofNullable(proposals.remove(index))
                    .ifPresent(proposal -> loop.execute(() -> proposal.complete(null)));
        }
        if (!over && applied != null && applied.configuration.equals(last.configuration)) {
            continueChange();
        }
    }

    private void continueChange() {
        VoterConfiguration configuration = last.configuration;
        if (configuration.isChanging()) {
            configure(new VoterConfiguration(configuration.replicas(), List.of()));
        } else if (!configuration.replicas().contains(own.replica())) {
            own.stepDown();
        } else if (wanted.equals(configuration.replicas())) {
            wanted = List.of();
            reconfigured.complete(null);
        } else if (!wanted.isEmpty()
                && wanted.stream()
                        .allMatch(replica ->
                                configuration.replicas().contains(replica) || confirmed.containsKey(replica))) {
            configure(new VoterConfiguration(wanted, configuration.replicas()));
        }
    }

    private void configure(VoterConfiguration next) {
        last = own.log(null, next);
        replicate();
    }
}
