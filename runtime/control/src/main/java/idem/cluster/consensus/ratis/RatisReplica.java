package idem.cluster.consensus.ratis;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.HardState;
import idem.cluster.consensus.Replica;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.OversizedEntryException;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.Tasks;
import idem.cluster.time.ThreadProgress;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One replica's running Ratis server. A node that never makes one never loads Ratis. It is thread-safe. */
final class RatisReplica implements Replica {
    /** Replicas are told apart by their names, and clusters by the transport, so every group can have the same id. */
    private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

    /** The methods in which Ratis takes a new term, and writes it. */
    static final Set<String> TERM_WRITERS = Set.of("initElection", "changeToFollower", "persistMetadata");

    private final VoterId replica;
    private final Fence fence;
    private final Duration allowance;

    private final WatchedThreads threads = new WatchedThreads();
    private final LoggedLeaderNonces nonces = new LoggedLeaderNonces();
    private final CarriedRpc rpc;
    private final VoterStorage files;
    private final LedgerMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong callIds = new AtomicLong();
    /** Ratis's "async" methods block while they take its lock. One thread makes them, which also keeps their order. */
    private final ExecutorService requests = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-requests").daemon().factory());

    /** The replicas that a change under way is to end with. */
    private volatile List<VoterId> wanted = List.of();

    /** The configuration is asked for at every tick. */
    private record Parsed(RaftConfiguration logged, VoterConfiguration voters) {}

    private volatile @Nullable Parsed parsed;
    private @Nullable Long unwrittenSinceNs;

    /**
     * @param founders the first configuration, if the replica is in it and has all of its log; otherwise empty
     * @param nodes how many the cluster began with
     */
    RatisReplica(
            VoterId replica,
            Path folder,
            List<VoterId> founders,
            int nodes,
            Fence fence,
            Calls calls,
            Runnable onChange)
            throws IOException {
        this.replica = replica;
        this.fence = fence;
        this.files = new VoterStorage(folder, GROUP);
        this.rpc = new CarriedRpc(
                replica,
                calls,
                fence,
                files,
                this::report,
                this::nonces,
                new UnknownCandidates(replica, files.vote(), this::report, this::beforeConfiguration, System::nanoTime),
                this::addressOf,
                this::leadsUnchanged);
        this.machine = new LedgerMachine(files, () -> fence.admitsLog(report().log()), onChange, this::askForSnapshot);
        this.allowance = calls.lastingAllowance();
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(replica.id()))
                .setGroup(RaftGroup.valueOf(GROUP, peers(founders)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.forReplicaIn(
                        folder, nodes, Runtime.getRuntime().maxMemory(), allowance))
                .setParameters(rpc.asParameters())
                .setStateMachine(machine)
                .setThreadGroup(threads)
                .build();
        try {
            this.division = server.getDivision(GROUP);
            server.start();
            requireWholeHistory();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            server.close();
            throw e;
        }
    }

    @Override
    public VoterId replica() {
        return replica;
    }

    @Override
    public Ledger ledger() {
        return machine.ledger();
    }

    @Override
    public LogPosition applied() {
        return positionOf(machine.getLastAppliedTermIndex());
    }

    @Override
    public LogPosition committed() {
        RaftLog log = division.getRaftLog();
        // An entry that has given way to a snapshot has been applied.
        return LogPosition.max(positionOf(log.getTermIndex(log.getLastCommittedIndex())), applied());
    }

    @Override
    public boolean isElected() {
        return division.getInfo().isLeader();
    }

    @Override
    public long leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        boolean leads = info.isAlive()
                && info.isLeaderReady()
                && fence.admitsLeader(term)
                && diskFailure().isEmpty();
        return leads && term == info.getCurrentTerm() ? term : -1;
    }

    @Override
    public CompletableFuture<?> propose(long term, Entry entry) {
        byte[] proposal = LedgerMachine.PROPOSALS.encode(new LedgerMachine.Proposal(term, entry));
        if (proposal.length > RatisSettings.MOST_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(
                    new OversizedEntryException(proposal.length, RatisSettings.MOST_ENTRY_BYTES));
        }
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(GROUP)
                .setCallId(callIds.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(proposal)))
                .build();
        return request(() -> server.submitClientRequestAsync(request)).thenAccept(reply -> {
            if (!reply.getMessage().getContent().equals(LedgerMachine.APPLIED.getContent())) {
                throw new IllegalStateException("term " + term + " is over");
            }
        });
    }

    @Override
    public VoterConfiguration configuration() {
        return parse(division.getRaftConf());
    }

    @Override
    public Optional<VoterConfiguration> committedConfiguration() {
        RaftConfiguration configuration = division.getRaftConf();
        return configuration.getPreviousPeers().isEmpty()
                        && configuration.getLogEntryIndex() <= applied().index()
                ? Optional.of(parse(configuration))
                : Optional.empty();
    }

    /** Ratis would deadlock if a leader removed itself while a request was waiting. */
    @Override
    public CompletableFuture<?> reconfigure(long term, List<VoterId> replicas) {
        return request(() -> {
                    if (leadingTerm() != term) {
                        throw new IOException("term " + term + " is over");
                    }
                    wanted = replicas;
                    return server.setConfigurationAsync(new SetConfigurationRequest(
                            client, server.getId(), GROUP, callIds.incrementAndGet(), peers(replicas)));
                })
                .whenComplete((_, _) -> wanted = List.of());
    }

    @Override
    public CompletableFuture<?> handOver(@Nullable VoterId heir) {
        return request(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                client,
                server.getId(),
                GROUP,
                callIds.incrementAndGet(),
                heir == null ? null : RaftPeerId.valueOf(heir.id()),
                Timeouts.ANSWER.toMillis())));
    }

    @Override
    public Fence fence() {
        return fence;
    }

    /** Ratis limps on after a write has failed, and without a thread that has died. */
    @Override
    public boolean isAlive() {
        noticeUnwrittenTerm();
        return division.getInfo().isAlive()
                && !threads.lostOne()
                && !rpc.isLogInDoubt()
                && diskFailure().isEmpty();
    }

    @Override
    public boolean hasLeader() {
        DivisionInfo info = division.getInfo();
        return info.isLeader() || info.getLeaderId() != null;
    }

    @Override
    public Duration allowance() {
        return allowance;
    }

    @Override
    public boolean hasSynced(long index) {
        RaftLog log = division.getRaftLog();
        TermIndex last = log.getLastEntryTermIndex();
        return last == null || log.getFlushIndex() >= Math.min(index, last.getIndex());
    }

    @Override
    public boolean hasApplied(long index) {
        return division.getInfo().getLastAppliedIndex()
                >= Math.min(index, division.getRaftLog().getLastCommittedIndex());
    }

    @Override
    public Optional<ThreadProgress> applying() {
        return Optional.of(machine.progress());
    }

    @Override
    public Optional<Throwable> diskFailure() {
        return files.failure();
    }

    @Override
    public List<VoterId> neglected() {
        Set<String> supplied = division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .map(follower -> follower.getId().getId().toStringUtf8())
                .collect(Collectors.toSet());
        return Stream.concat(configuration().replicas().stream(), wanted.stream())
                .filter(other -> !other.equals(replica) && !supplied.contains(other.id()))
                .distinct()
                .toList();
    }

    @Override
    public Map<String, Long> followersProgress() {
        return division.getCommitInfos().stream()
                .collect(Collectors.toMap(
                        peer -> peer.getServer().getId().toStringUtf8(), CommitInfoProto::getCommitIndex, Math::max));
    }

    @Override
    public long bytesTakenBy(VoterId follower) {
        return rpc.bytesTakenBy(follower);
    }

    @Override
    public long snapshotBytes() {
        return machine.snapshotBytes();
    }

    @Override
    public byte[] deliver(Request.Raft call) throws IOException {
        requireSoundDisk();
        byte[] reply = rpc.deliver(call, server);
        if (call.kind().isSnapshot()) {
            syncSnapshots();
        }
        requireSoundDisk();
        return reply;
    }

    @Override
    public VoterReport report() {
        LogPosition log = positionOf(lastEntry());
        return new VoterReport(division.getInfo().getCurrentTerm(), log, configuration(), fence.isCurrent(log));
    }

    @Override
    public Set<Long> nonces() {
        return nonces.of(division.getRaftLog(), machine);
    }

    @Override
    public HardState promises() {
        return new HardState(
                fence, files.vote().current().term(), division.getRaftLog().getFlushIndex());
    }

    @Override
    public Optional<Leader> followed() {
        long term = division.getInfo().getCurrentTerm();
        return Optional.ofNullable(division.getInfo().getLeaderId())
                .flatMap(this::addressOf)
                .map(address -> new Leader(term, address));
    }

    @Override
    public void relay(VoterId to, LogPosition theirs, boolean whole) throws IOException {
        new LogRelay(division, rpc, header(server.getId(), RaftPeerId.valueOf(to.id())))
                .send(theirs, whole ? report().log() : beforeConfiguration());
    }

    /** The vote keeps any other replica from leading in that term, and so from logging another entry at that position. */
    @Override
    public void pairWith(VoterId other, LogPosition end, long term) throws IOException {
        if (!fence.admitsCandidate(term, end, false) || !files.vote().record(term, replica.id())) {
            throw new IOException("term " + term + " is taken");
        }
        var pair = RaftConfigurationProto.newBuilder();
        peers(List.of(replica, other)).forEach(peer -> pair.addPeers(peer.getRaftPeerProto()));
        AppendEntriesRequestProto entry = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header(RaftPeerId.valueOf(other.id()), server.getId()))
                .setPreviousLog(TermIndex.valueOf(end.term(), end.index()).toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(end.index() + 1)
                        .setConfigurationEntry(pair))
                .build();
        var _ = rpc.append(entry, end::equals, server);
    }

    /** It does so as if the leader had handed over. */
    @Override
    public void succeed(Leader dead) throws IOException {
        RaftPeerId leader = division.getInfo().getLeaderId();
        TermIndex last = lastEntry();
        if (leader != null && last != null && followed().equals(Optional.of(dead))) {
            stand(leader, last);
        }
    }

    @Override
    public void succeedResigned(long term) throws IOException {
        DivisionInfo info = division.getInfo();
        TermIndex last = lastEntry();
        if (last != null && last.getTerm() == term && info.getCurrentTerm() == term) {
            stand(Objects.requireNonNullElse(info.getLeaderId(), server.getId()), last);
        }
    }

    /** Ratis takes this for the leader's handover, which needs no pre-vote. */
    private void stand(RaftPeerId leader, TermIndex last) throws IOException {
        server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(header(leader, server.getId()))
                .setLeaderLastEntry(last.toProto())
                .build());
    }

    @Override
    public void close() throws IOException {
        requests.shutdown();
        server.close();
        awaitClosed();
    }

    /**
     * Ratis also closes by itself, as when it is told that its replica has left the group, and then a second close returns
     * at once. Until the first is over, the folder is locked and may still be written.
     */
    private void awaitClosed() throws IOException {
        long startNs = System.nanoTime();
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
            if (System.nanoTime() - startNs > Timeouts.SLOW_ANSWER.toNanos()) {
                throw new IOException("Ratis is still closing after " + Timeouts.SLOW_ANSWER.toSeconds() + " s");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    /**
     * Ratis tells nobody that it could not write {@code raft-meta}, and can then neither vote nor stand. Nor is there a lock
     * by which to tell that from a write that is only slow, so once it is overdue the threads' stacks are looked at.
     */
    private synchronized void noticeUnwrittenTerm() {
        try {
            long term = division.getInfo().getCurrentTerm();
            if (term <= writtenTerm()) {
                unwrittenSinceNs = null;
            } else if (unwrittenSinceNs == null) {
                unwrittenSinceNs = System.nanoTime();
            } else if (System.nanoTime() - unwrittenSinceNs > Timeouts.ANSWER.toNanos()) {
                unwrittenSinceNs = null;
                if (!isWritingTerm() && term > writtenTerm()) {
                    throw new IOException("Ratis could not write term " + term);
                }
            }
        } catch (IOException e) {
            files.failed(e);
        }
    }

    private VoterConfiguration parse(RaftConfiguration logged) {
        Parsed last = parsed;
        if (last == null || !last.logged.equals(logged)) {
            last = new Parsed(
                    logged,
                    new VoterConfiguration(replicas(logged.getCurrentPeers()), replicas(logged.getPreviousPeers())));
            parsed = last;
        }
        return last.voters;
    }

    private long writtenTerm() throws IOException {
        return division.getRaftStorage().getMetadataFile().getMetadata().getTerm();
    }

    private static boolean isWritingTerm() {

        return Thread.getAllStackTraces().values().stream()
                .flatMap(Stream::of)
                .anyMatch(frame -> frame.getClassName().startsWith("org.apache.ratis.")
                        && TERM_WRITERS.contains(frame.getMethodName()));
    }

    /** Ratis is left to judge a leader that has yet to commit, and the progress of a new replica. */
    private boolean leadsUnchanged() {
        return wanted.isEmpty() && division.getInfo().isLeaderReady();
    }

    private void askForSnapshot() {
        var _ = request(() -> server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                client, server.getId(), GROUP, callIds.incrementAndGet(), Timeouts.SLOW_ANSWER.toMillis(), 1)));
    }

    private void syncSnapshots() {
        try {
            files.syncSnapshots();
        } catch (IOException e) {
            files.failed(e);
        }
    }

    private void requireSoundDisk() throws IOException {
        if (diskFailure().isPresent()) {
            throw new IOException("a write to this replica's disk has failed, so it must be opened again");
        }
    }

    /** Ratis passes over a snapshot that it can't read, and would lead with an empty ledger and the end of a log. */
    private void requireWholeHistory() throws IOException {
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        long start = division.getRaftLog().getStartIndex();
        if (start > (snapshot == null ? 0 : snapshot.getIndex() + 1)) {
            throw new IOException("its log starts at entry " + start + ", and no readable snapshot leads up to that");
        }
        if (snapshot != null && positionOf(lastEntry()).index() < snapshot.getIndex()) {
            throw new IOException("its log ends before its snapshot, as when a backup is copied over a newer folder");
        }
        if (snapshot != null && configuration().all().isEmpty()) {
            throw new IOException("it has a snapshot, but no record of who the voters are");
        }
    }

    /** Returns the position before the latest configuration, or the end of the log if that has been trimmed. */
    private LogPosition beforeConfiguration() {
        long index = division.getRaftConf().getLogEntryIndex() - 1;
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        TermIndex before = snapshot != null && snapshot.getIndex() == index
                ? snapshot.getTermIndex()
                : division.getRaftLog().getTermIndex(index);
        return positionOf(before != null ? before : lastEntry());
    }

    private @Nullable TermIndex lastEntry() {
        TermIndex logged = division.getRaftLog().getLastEntryTermIndex();
        // Until there is a snapshot, each question about one lists a folder.
        SnapshotInfo snapshot = logged == null ? machine.getLatestSnapshot() : null;
        return snapshot == null ? logged : snapshot.getTermIndex();
    }

    private CompletableFuture<RaftClientReply> request(Callable<CompletableFuture<RaftClientReply>> call) {
        return Tasks.call(() -> call.call().minimalCompletionStage(), requests)
                .thenCompose(reply -> reply)
                .thenApply(reply -> {
                    if (!reply.isSuccess()) {
                        throw new CompletionException(reply.getException());
                    }
                    return reply;
                });
    }

    private Optional<Address> addressOf(RaftPeerId id) {
        return Optional.ofNullable(division.getRaftConf().getPeer(id)).map(peer -> Address.parse(peer.getAddress()));
    }

    private static RaftRpcRequestProto header(RaftPeerId from, RaftPeerId to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.toByteString())
                .setReplyId(to.toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP.toByteString()))
                .build();
    }

    private static LogPosition positionOf(@Nullable TermIndex entry) {
        return entry == null ? LogPosition.EMPTY : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    private static List<RaftPeer> peers(List<VoterId> replicas) {
        return replicas.stream()
                .map(replica -> RaftPeer.newBuilder()
                        .setId(replica.id())
                        .setAddress(replica.address().toString())
                        .build())
                .toList();
    }

    private static List<VoterId> replicas(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new VoterId(peer.getId().toString(), Address.parse(peer.getAddress())))
                .sorted(Comparator.comparing(VoterId::id))
                .toList();
    }
}
