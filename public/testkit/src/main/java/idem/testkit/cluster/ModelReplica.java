package idem.testkit.cluster;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.HardState;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.ratis.RatisSettings;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.OversizedEntryException;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.Loop;
import idem.cluster.time.ThreadProgress;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Transport;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A model of Ratis: Raft with trial votes and joint configurations, whose calls cross the real transport and pass the real
 * fence. Like a Ratis that is kept busy, a leader neither steps down nor gives up on a new replica by itself. It votes for
 * a replica that its log does not name only if that is established, and elects a lone replica whatever its fence says.
 */
final class ModelReplica implements Replica {
    private static final long FIRST_TIMEOUT_MS = 100;
    private static final long TIMEOUT_SPREAD_MS = 500;

    private final World world;
    private final ModelDisk disk;
    private final Calls calls;
    private final Loop loop;
    private final VoterId replica;
    private final VoterConfiguration first;
    private final Fence fence;
    private final Runnable onChange;
    private final Duration leastTimeout;
    private final Duration allowance;

    private @Nullable ModelLeader leading;
    private @Nullable Leader followed;
    private Loop.Timer timeout = () -> {};
    private Ledger ledger = Ledger.EMPTY;
    private LogPosition applied = LogPosition.EMPTY;
    private @Nullable VoterConfiguration appliedConfiguration;
    private long heardNs;
    private boolean everLed;
    private boolean closed;

    ModelReplica(
            World world,
            ModelDisk disk,
            Transport transport,
            VoterId replica,
            VoterConfiguration first,
            Fence fence,
            Runnable onChange) {
        this.world = world;
        this.disk = disk;
        this.replica = replica;
        this.first = first;
        this.fence = fence;
        this.onChange = onChange;
        calls = new Calls(transport);
        loop = transport.loop();
        allowance = calls.lastingAllowance();
        leastTimeout =
                RatisSettings.leastElectionTimeout(world.config.founders().size());
        awaitLeader();
    }

    @Override
    public VoterId replica() {
        return replica;
    }

    @Override
    public Fence fence() {
        return fence;
    }

    @Override
    public Ledger ledger() {
        return ledger;
    }

    @Override
    public LogPosition applied() {
        return applied;
    }

    @Override
    public LogPosition committed() {
        return applied;
    }

    @Override
    public boolean isElected() {
        return leading != null;
    }

    @Override
    public long leadingTerm() {
        return leading != null && leading.isReady() && fence.admitsLeader(term()) ? term() : -1;
    }

    @Override
    public CompletableFuture<?> propose(long term, Entry entry) {
        int bytes = RecordCodec.of(Entry.class).encode(entry).length;
        if (bytes > RatisSettings.MOST_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new OversizedEntryException(bytes, RatisSettings.MOST_ENTRY_BYTES));
        }
        return asLeaderOf(term, leader -> leader.propose(entry));
    }

    @Override
    public VoterConfiguration configuration() {
        LogEntry last = state().last();
        return last == null ? first : last.configuration;
    }

    @Override
    public Optional<VoterConfiguration> committedConfiguration() {
        return leading != null
                ? leading.committedConfiguration()
                : Optional.ofNullable(appliedConfiguration)
                        .filter(configuration -> configuration.equals(configuration()) && !configuration.isChanging());
    }

    @Override
    public CompletableFuture<?> reconfigure(long term, List<VoterId> replicas) {
        return asLeaderOf(term, leader -> leader.reconfigure(replicas));
    }

    @Override
    public CompletableFuture<?> handOver(@Nullable VoterId heir) {
        return asLeaderOf(term(), _ -> {
            if (heir != null) {
                return call(heir, new RaftCall.TakeOver(term()));
            }
            stepDown();
            return CompletableFuture.completedFuture(null);
        });
    }

    @Override
    public VoterReport report() {
        return new VoterReport(term(), state().log(), configuration(), fence.isCurrent(state().log()));
    }

    @Override
    public Set<Long> nonces() {
        LogEntry last = state().last();
        return last == null ? Set.of() : last.ledger.roster().leaderHistory().nonces();
    }

    @Override
    public Optional<Leader> followed() {
        return Optional.ofNullable(followed);
    }

    @Override
    public List<VoterId> neglected() {
        return leading == null ? List.of() : leading.neglected();
    }

    @Override
    public Map<String, Long> followersProgress() {
        return leading == null ? Map.of() : leading.progress();
    }

    @Override
    public boolean hasSynced(long index) {
        return true;
    }

    @Override
    public boolean hasApplied(long index) {
        return true;
    }

    @Override
    public Optional<ThreadProgress> applying() {
        return Optional.empty();
    }

    @Override
    public boolean hasLeader() {
        return leading != null
                || (followed != null
                        && loop.nanoTime() - heardNs < stretched(leastTimeout).toNanos());
    }

    @Override
    public Duration allowance() {
        return allowance;
    }

    @Override
    public boolean isAlive() {
        return !closed;
    }

    @Override
    public Optional<Throwable> diskFailure() {
        return Optional.empty();
    }

    @Override
    public HardState promises() {
        return new HardState(fence, term(), state().log().index());
    }

    /** The model sends a whole log in one call, so a replica that is catching up has taken none of it. */
    @Override
    public long bytesTakenBy(VoterId follower) {
        return 0;
    }

    @Override
    public long snapshotBytes() {
        return 0;
    }

    @Override
    public byte[] deliver(Request.Raft request) throws IOException {
        RaftCall call = RaftCall.CALLS.decode(request.body());
        boolean admitted = switch (call) {
            case RaftCall.Vote vote -> fence.admitsCandidate(vote.term(), vote.log(), vote.trial());
            case RaftCall.Append append -> fence.admitsLeader(append.term());
            case RaftCall.Relay _ -> fence.isOpen();
            case RaftCall.TakeOver _ -> true;
        };
        if (!admitted || closed) {
            throw new IOException("replica " + replica.id() + " has not shown that it is current");
        }
        boolean granted = switch (call) {
            case RaftCall.Vote vote -> heeds(vote) && (vote.trial() ? wouldVoteFor(vote) : voteFor(vote));
            case RaftCall.Append append -> append(append);
            case RaftCall.Relay(int entry) -> advanceTo(world.history.entry(entry));
            case RaftCall.TakeOver(long term) -> term == term() && stand(false);
        };
        if (granted) {
            promise(call);
        }
        return RaftCall.ANSWERS.encode(new RaftCall.Answer(term(), granted));
    }

    @Override
    public void relay(VoterId to, LogPosition theirs, boolean whole) {
        world.coverage.count("logs relayed");
        Optional.ofNullable(whole ? state().last() : beforeConfiguration()).ifPresent(last -> {
            var _ = call(to, new RaftCall.Relay(last.id));
        });
    }

    @Override
    public void pairWith(VoterId other, LogPosition end, long term) throws IOException {
        if (closed
                || leading != null
                || term <= term()
                || !end.equals(state().log())
                || !fence.admitsCandidate(term, end, false)) {
            throw new IOException("this replica has moved on");
        }
        save(term, replica.id(), state().last());
        var _ = log(
                null,
                new VoterConfiguration(
                        Stream.of(replica, other)
                                .sorted(Comparator.comparing(VoterId::id))
                                .toList(),
                        List.of()));
    }

    @Override
    public void succeed(Leader failed) {
        if (failed.equals(followed)) {
            stand(false);
        }
    }

    @Override
    public void succeedResigned(long term) {
        if (term() == term && state().log().term() == term) {
            stand(false);
        }
    }

    @Override
    public void close() {
        closed = true;
        stepDown();
    }

    static boolean isMajority(VoterConfiguration configuration, Predicate<VoterId> agrees) {
        return Stream.of(configuration.replicas(), configuration.outgoing())
                .allMatch(replicas ->
                        replicas.isEmpty() || replicas.stream().filter(agrees).count() > replicas.size() / 2);
    }

    /** Yields whether the call was granted. It does so on the loop, having heeded any later term. */
    CompletableFuture<Boolean> call(VoterId to, RaftCall call) {
        var request = new Request.Raft(
                to.id(),
                Request.Raft.Kind.APPEND,
                RaftCall.CALLS.encode(call),
                call instanceof RaftCall.Vote || call instanceof RaftCall.Relay ? nonces() : Set.of());
        return calls.send(to.address(), request, Timeouts.ANSWER)
                .handleAsync(
                        (reply, _) -> {
                            if (closed || !(reply instanceof Reply.Raft(byte[] body))) {
                                return false;
                            }
                            RaftCall.Answer answer = RaftCall.ANSWERS.decode(body);
                            enter(answer.term());
                            if (answer.granted()) {
                                promise(call);
                            }
                            return answer.granted();
                        },
                        loop);
    }

    /** Says whether the sender that is being made for a new replica dies. */
    boolean losesSender() {
        boolean doomed = world.doomedSenders > 0;
        world.doomedSenders -= doomed ? 1 : 0;
        return doomed;
    }

    LogEntry log(@Nullable Entry change, VoterConfiguration configuration) {
        LogEntry entry = world.history.newEntry(state().last(), term(), change, configuration);
        save(term(), state().vote(), entry);
        return entry;
    }

    void apply(LogEntry committed) {
        world.history.committed(committed, replica.address());
        ledger = committed.ledger;
        applied = committed.position;
        appliedConfiguration = committed.configuration;
        onChange.run();
    }

    private CompletableFuture<?> asLeaderOf(long term, Function<ModelLeader, CompletableFuture<?>> step) {
        return leading != null && leadingTerm() == term
                ? step.apply(leading)
                : CompletableFuture.failedFuture(new IOException("term " + term + " is over"));
    }

    /** Both ends of a call that was granted are bound by it. */
    private void promise(RaftCall call) {
        try {
            if (call instanceof RaftCall.Append append) {
                fence.promise(append.term(), world.history.entry(append.entry()).position);
            } else if (call instanceof RaftCall.Vote) {
                fence.promise(term(), state().log());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean heeds(RaftCall.Vote vote) {
        return vote.established()
                || configuration().replicas().stream()
                        .anyMatch(known -> known.id().equals(vote.candidate()));
    }

    private boolean suffices(RaftCall.Vote vote) {
        boolean ofThePair = vote.established()
                && configuration().leavesAPair(replica)
                && configuration().replicas().stream()
                        .anyMatch(known -> known.id().equals(vote.candidate()));
        LogEntry binding = ofThePair ? beforeConfiguration() : state().last();
        return binding == null || !vote.log().isBefore(binding.position);
    }

    private @Nullable LogEntry beforeConfiguration() {
        LogEntry entry = state().last();
        while (entry != null && entry.change != null) {
            entry = entry.previous;
        }
        return entry == null ? null : entry.previous;
    }

    private boolean wouldVoteFor(RaftCall.Vote vote) {
        return !hasLeader() && !fence.awaitsLeader() && suffices(vote);
    }

    private boolean voteFor(RaftCall.Vote vote) {
        enter(vote.term());
        boolean free = state().vote().isEmpty() || state().vote().equals(vote.candidate());
        if (vote.term() < term() || !free || !suffices(vote)) {
            return false;
        }
        save(term(), vote.candidate(), state().last());
        awaitLeader();
        return true;
    }

    private boolean append(RaftCall.Append append) {
        enter(append.term());
        if (append.term() < term()) {
            return false;
        }
        LogEntry sent = world.history.entry(append.entry());
        if (sent.position.compareTo(state().log()) > 0) {
            save(term(), state().vote(), sent);
        }
        // No follower's ledger is read, so it only learns how far the log is committed.
        world.history
                .committedOf(sent)
                .filter(entry -> applied.isBefore(entry.position))
                .ifPresent(entry -> {
                    ledger = entry.ledger;
                    applied = entry.position;
                    appliedConfiguration = entry.configuration;
                });
        followed = new Leader(term(), append.leader());
        heardNs = loop.nanoTime();
        everLed = true;
        awaitLeader();
        return true;
    }

    private boolean advanceTo(LogEntry sent) {
        if (leading != null || !state().log().isBefore(sent.position)) {
            return false;
        }
        enter(sent.position.term());
        save(term(), state().vote(), sent);
        awaitLeader();
        return true;
    }

    /** Says whether it may. */
    private boolean stand(boolean trial) {
        awaitLeader();
        if (leading == null && configuration().all().equals(List.of(replica))) {
            return electItself();
        }
        long term = trial ? term() : term() + 1;
        if (leading != null
                || !configuration().replicas().contains(replica)
                || !fence.mayCampaign()
                || (trial && fence.awaitsLeader())
                || !fence.admitsCandidate(term, state().log(), trial)) {
            return false;
        }
        if (!trial) {
            followed = null;
            save(term, replica.id(), state().last());
        }
        var vote = new RaftCall.Vote(
                term,
                replica.id(),
                state().log(),
                trial,
                configuration().established().contains(replica));
        promise(vote);
        Set<VoterId> backers = new HashSet<>();
        CompletableFuture<Void> won = new CompletableFuture<>();
        for (VoterId voter : configuration().all()) {
            var _ = (voter.equals(replica) ? CompletableFuture.completedFuture(true) : call(voter, vote))
                    .thenAccept(granted -> {
                        if (granted && backers.add(voter) && isMajority(configuration(), backers::contains)) {
                            won.complete(null);
                        }
                    });
        }
        var _ = won.thenRunAsync(() -> win(term, vote.log(), trial), loop);
        return true;
    }

    private boolean electItself() {
        if (fence.admitsLog(state().log())) {
            save(term() + 1, replica.id(), state().last());
            win(term(), state().log(), false);
        } else {
            disk.spoilt.add(replica.id());
            close();
        }
        return true;
    }

    private void win(long term, LogPosition log, boolean trial) {
        if (term != term() || closed || leading != null || !log.equals(state().log())) {
            return;
        }
        if (trial) {
            stand(false);
        } else {
            timeout.cancel();
            everLed = true;
            leading = new ModelLeader(this, loop, term);
            ModelLeader elected = leading;
            elected.begin();
            // Nobody proposes to a leader that has yet to commit, so Ratis is idle, and sees that it lacks a majority.
            loop.after(leastTimeout.multipliedBy(2).plus(allowance), () -> {
                if (elected.equals(leading) && !elected.isReady()) {
                    stepDown();
                }
            });
        }
    }

    private void enter(long term) {
        if (term > term()) {
            save(term, "", state().last());
            followed = null;
            if (leading != null) {
                stepDown();
            }
        }
    }

    void stepDown() {
        ModelLeader deposed = leading;
        leading = null;
        awaitLeader();
        if (deposed != null) {
            deposed.end();
        }
    }

    private void awaitLeader() {
        timeout.cancel();
        if (!closed && leading == null) {
            Duration least = everLed ? leastTimeout : Duration.ofMillis(FIRST_TIMEOUT_MS);
            long spreadMs = TIMEOUT_SPREAD_MS + allowance.toMillis() / 2;
            timeout = loop.after(stretched(least).plusMillis(loop.random().nextLong(spreadMs)), () -> stand(true));
        }
    }

    private Duration stretched(Duration least) {
        return least.plus(allowance.dividedBy(2));
    }

    private long term() {
        return state().term();
    }

    private ReplicaState state() {
        return disk.replicas.getOrDefault(replica.id(), ReplicaState.BLANK);
    }

    private void save(long term, String vote, @Nullable LogEntry last) {
        disk.replicas.put(replica.id(), new ReplicaState(term, vote, last));
    }
}
