package idem.cluster.client;

import idem.cluster.bucket.BucketClient;
import idem.cluster.bucket.BucketInput;
import idem.cluster.input.PackReader;
import idem.cluster.ledger.Checks;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.BlobClient;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.engine.trace.RunTrace;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.RunInput;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A connection to a cluster. Its methods block, carry on through failovers, and throw {@link ClusterException} when the
 * cluster refuses them or stays silent for longer than the client's patience. What they read is linearizable: a result
 * that has been seen is seen by every later call. They also throw rather than answer for a run of which a disk knows
 * better, as one may after a restore from a backup. It is thread-safe.
 */
public final class ClusterClient implements AutoCloseable {
    public static final Duration USUAL_PATIENCE = Duration.ofSeconds(60);

    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration PING_WAIT = Duration.ofMillis(500);
    private static final Duration PROMISE_EVERY = Duration.ofSeconds(5);
    private static final Duration COUNTERS_WAIT = Duration.ofSeconds(1);

    /** A node that stays live, and says nothing of its disk for this long, is not waited for. */
    private static final Duration HOLDERS_WAIT = Duration.ofSeconds(20);

    private final Transport transport;
    private final Calls calls;
    private final PackReader packs = new PackReader(this::fetch);
    private final LeaderClient line;
    private final BlobClient blobs;
    private final Transfers transfers;
    private final Submitter submitter;
    private final RunWatcher watcher;
    private final Duration patience;
    private final boolean needsLeaderToFetch;
    private final Map<Long, ShardMap> layouts = new ConcurrentHashMap<>();

    private final KeptConnections connections;
    private final KeptConnections.Key key;
    private final boolean isResumed;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private ClusterClient(ClusterConfig config, Duration patience, KeptConnections connections) throws IOException {
        this.connections = connections;
        this.key = KeptConnections.Key.of(config);
        this.needsLeaderToFetch = !config.principal().isNode();
        Optional<KeptConnections.Kept> kept = connections.take(key);
        this.transport = kept.isPresent() ? kept.get().transport() : Transport.client(config);
        this.calls = new Calls(transport);
        this.line = new LeaderClient(config, calls, transport.loop(), patience);
        this.blobs = new BlobClient(transport, line.directory());
        this.transfers = new Transfers(line, patience);
        this.submitter = new Submitter(line, blobs, transfers);
        this.watcher = new RunWatcher(line);
        this.patience = patience;
        this.isResumed = kept.filter(last -> answers(last.leader())).isPresent();
        kept.filter(_ -> isResumed).ifPresent(last -> line.tryFirst(last.leader()));
    }

    /** Returns at once. The first call finds the leader. */
    public static ClusterClient connect(ClusterConfig config) throws IOException {
        return connect(config, USUAL_PATIENCE);
    }

    public static ClusterClient connect(ClusterConfig config, Duration patience) throws IOException {
        return connect(config, patience, KeptConnections.NONE);
    }

    /** Goes on with an earlier client's connections, if there are any, and leaves its own there when it is closed. */
    public static ClusterClient connect(ClusterConfig config, Duration patience, KeptConnections connections)
            throws IOException {
        return new ClusterClient(config, patience, connections);
    }

    /** Returns the node that has already let this client in, if one has. */
    public Optional<Address> resumedWith() {
        return Optional.ofNullable(line.leader()).filter(_ -> isResumed).map(Leader::address);
    }

    /**
     * From now on, waits through any outage. Where a call would have given up, {@code warn} is told why, and the wait
     * begins again unless that throws.
     */
    public void waitThroughOutages(Consumer<String> warn) {
        line.whenOverdue(warn);
    }

    /**
     * From now on, answers for a run though a disk knows more of it, or has another run by its number. That is for a
     * caller who looks at {@link ClusterStatus#doubtAboutNumber} and {@link ClusterStatus#doubtAboutResults} itself.
     */
    public void leaveDoubtsToCaller() {
        watcher.leaveDoubtsToCaller();
    }

    /** Looks for the leader through a node that has just {@code answered} too, and through any of the {@code others}. */
    public void alsoAsk(Address answered, List<Address> others) {
        line.alsoAsk(Stream.concat(Stream.of(answered), others.stream()).toList());
    }

    /** While no leader can be found, also asks the nodes that {@code hints} then lists. */
    public void whenLostAsk(Supplier<List<Address>> hints) {
        line.whenLostAsk(hints);
    }

    /** From now on, believes only what a witness vouches for. One that can't be reached counts as an outage. */
    public void consult(Witness witness) {
        line.consult(witness);
    }

    /** From now on, refuses a cluster that is behind what the {@code memory} holds, and keeps that up to date before any call returns. */
    public void rememberIn(ClientMemory memory) {
        line.rememberIn(memory);
    }

    /** If the cluster is behind the memory, says so, and from now on answers for it all the same, without noting anything of it. */
    public Optional<String> acceptIfBehind() {
        return line.acceptIfBehind();
    }

    /** Tells a listener of every status that this client gets. */
    public void onStatus(Consumer<ClusterStatus> listener) {
        line.onStatus(listener);
    }

    public ClusterStatus status() {
        return line.status();
    }

    /** Returns an {@linkplain ClusterStatus outline}, with at least the runs that have these numbers, identities or keys. */
    public ClusterStatus outline(String... runs) {
        return line.outline(runs);
    }

    /**
     * Finds the leader, and has it begin to check a program's code as soon as that is known. Then it stores the {@code files} that the
     * wiring hands to objects, as they come, until this client's first submission begins. It only saves time.
     */
    public void sendAhead(CompletableFuture<Originals> code, BlockingQueue<RunInput> files)
            throws InterruptedException {
        submitter.sendAhead(code, files);
    }

    /** Keeps telling the leader that this process is wiring a run's twin, until it is interrupted. */
    public void promiseTwin(long run) throws InterruptedException {
        while (true) {
            try {
                line.ask(new Request.WiringTwin(run), Reply.Done.class);
            } catch (ClusterException _) {
                // The next leader must be told too, however late it comes.
            }
            Thread.sleep(PROMISE_EVERY);
        }
    }

    /** Returns the identity for one submission by this client. */
    public UUID drawIdentity() {
        return drawIdentity(outline());
    }

    /** Does the same, with a status that this client has just had. */
    public UUID drawIdentity(ClusterStatus cluster) {
        return submitter.drawIdentity(cluster);
    }

    /** Waits until at least {@code count} nodes are live. */
    public ClusterStatus awaitMembers(int count) {
        AwakeDeadline deadline = new AwakeDeadline(patience);
        ClusterStatus status = status();
        while (status.live().size() < count) {
            if (deadline.hasPassed()) {
                throw new ClusterException("only " + status.live().size() + " of " + count + " nodes were live after "
                        + patience.toSeconds() + " s; see the others' logs");
            }
            LeaderClient.pause(POLL);
            status = status();
        }
        return status;
    }

    /**
     * Starts a run, and returns its id once the submission is durable.
     *
     * @param jar the program as it was given, which is kept for a later comparison with the reference
     * @param inputHashes the SHA-256 of each input file, by its name
     * @throws UnconfirmedSubmissionException if the run may start all the same
     */
    public long submit(String name, CheckedProgram program, byte[] jar, Map<String, String> inputHashes) {
        return submit(
                drawIdentity(),
                RunOptions.NONE.with(Checks.SPOT),
                name,
                program,
                jar,
                () -> new InputHashes(inputHashes),
                _ -> {});
    }

    /**
     * Does the same for a caller that must know the run's identity beforehand. It must be from {@link #drawIdentity}. If a run has the booking's key
     * already, this returns that run, whose identity is another.
     *
     * @param inputHashes is asked last, so that the files can be hashed while they are stored
     * @param onProgress hears, on any thread, how far the upload of the input has got
     * @throws KeyTakenException if that run is of another program or input
     */
    public long submit(
            UUID identity,
            RunOptions booking,
            String name,
            CheckedProgram program,
            byte[] jar,
            Supplier<InputHashes> inputHashes,
            Consumer<UploadProgress> onProgress) {
        return submit(identity, booking, name, new SubmittedProgram.Wired(program), jar, inputHashes, onProgress);
    }

    /** Does the same for a program that may be left for a node to wire, and then throws {@link UnfitProgramException} if that refuses it. */
    public long submit(
            UUID identity,
            RunOptions booking,
            String name,
            SubmittedProgram program,
            byte[] jar,
            Supplier<InputHashes> inputHashes,
            Consumer<UploadProgress> onProgress) {
        return submitter.submit(
                outlineWithANode(booking.key()), identity, booking, name, program, jar, inputHashes, onProgress);
    }

    /**
     * Waits until a run has saved more than {@code knownResults} results, or has stopped, or {@code wait} has passed.
     * When there are thousands of new results, it returns only the first of them.
     */
    public Reply.Watched watch(long run, int knownResults, Duration wait) {
        return watcher.watch(run, knownResults, wait);
    }

    /** Returns what a run's results have waited for. It is empty if none is saved yet, or the run stopped long ago or has been deleted. */
    public RunTrace trace(long run) {
        watcher.refuseDoubtsAboutNumber(run);
        return switch (line.answerTo(new Request.Trace(run), Reply.Traced.class)) {
            case Reply.Refused refused when refused.equals(Reply.Refused.noSuchRun(run)) -> RunTrace.EMPTY;
            case Reply.Refused(String why) -> throw new ClusterException(why);
            case Reply traced -> ((Reply.Traced) traced).trace();
        };
    }

    /**
     * Follows a run to its end, and returns its last status.
     *
     * @param onResult is given every result once, in the order saved, as soon as it is saved
     * @param onStatus is called at least twice a second while there is a leader
     */
    public RunStatus await(long run, Consumer<SavedResult> onResult, Consumer<RunStatus> onStatus) {
        return await(run, numbered(run).identity(), onResult, onStatus);
    }

    /** Does the same, and throws if the number has come to mean another run than the one with this identity. */
    public RunStatus await(long run, String identity, Consumer<SavedResult> onResult, Consumer<RunStatus> onStatus) {
        return awaitWithAges(run, identity, (result, _) -> onResult.accept(result), onStatus);
    }

    /** Does the same, and tells {@code onResult} for how many milliseconds the leader has had each result. */
    public RunStatus awaitWithAges(
            long run, String identity, ObjIntConsumer<SavedResult> onResult, Consumer<RunStatus> onStatus) {
        return watcher.await(run, identity, onResult, onStatus);
    }

    /** Lists the results that a run has saved so far, in the order saved. */
    public List<SavedResult> results(long run) {
        return listing(run).results();
    }

    /** Does the same, but lists none if a recovery has since given that run's number to another. */
    public List<SavedResult> resultsOf(RunStatus run) {
        Reply.Watched listing = listing(run.id());
        return listing.status().identity().equals(run.identity()) ? listing.results() : List.of();
    }

    /** Returns a run's status, with all the results that it had saved by then. */
    public Reply.Watched listing(long run) {
        return watcher.listing(run);
    }

    /** Does the same at less cost, for a run that this client has been told is over. */
    public Reply.Watched listingAfter(RunStatus end) {
        return watcher.listingAfter(end);
    }

    /** Fetches a result that fits in the heap. */
    public byte[] fetch(SavedResult result) {

        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(result.size()));
        result.pieces().forEach(piece -> content.put(packs.read(piece)));
        return content.array();
    }

    /** Fetches a result's chunk, an outcome or a program's jar, and checks it against its hash. */
    public byte[] fetch(BlobRef blob) {
        if (line.directory().known().isEmpty()) {
            status();
        }
        return transfers.await(blobs.fetch(blob), blob.size(), "fetch blob " + blob.sha256(), () -> {});
    }

    /** Lists the names of a run's results of which no live node has a sound copy, as far as the leader knows. */
    public List<String> unreachable(long run) {
        return seekCopies(run).names();
    }

    /** Does the same, and says whether the leader had become sure of it by the end of the wait. */
    public Reply.Unreachable seekCopies(long run) {
        var deadline = new AwakeDeadline(HOLDERS_WAIT);
        while (true) {
            Reply.Unreachable reply = line.ask(new Request.Unreachable(run), Reply.Unreachable.class);
            if (reply.sure() || deadline.hasPassed()) {
                return reply;
            }
            LeaderClient.pause(Timeouts.RETRY);
        }
    }

    /** Says whether nodes serve this client only under a {@link idem.cluster.access.RevocationLease}. */
    public boolean needsLeaderToFetch() {
        return needsLeaderToFetch;
    }

    /** Says whether any disk that a blob names was live when the cluster was last asked. */
    public boolean hasLiveHolder(BlobRef blob) {
        return line.directory().live().stream().anyMatch(disk -> blob.holders().contains(disk.id()));
    }

    /** Does the same as {@link #fetch}, but returns nothing if no disk holds the blob any more. */
    public Optional<byte[]> fetchUnlessGone(BlobRef blob) {
        try {
            return Optional.of(fetch(blob));
        } catch (ClusterException e) {
            if (e.getCause() instanceof BlobGoneException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Fetches the outcome of a run that has finished. */
    public Outcome outcome(RunStatus run) {
        BlobRef outcome = run.outcome();
        if (outcome == null) {
            throw new ClusterException("run " + run.id() + " has no outcome, since it has not finished");
        }
        return StoredBlobs.outcome(fetch(outcome));
    }

    /** Fetches the SHA-256 of each of a run's input files, by its name. */
    public Map<String, String> inputHashes(RunStatus run) {
        return StoredBlobs.inputHashes(fetch(run.origin().inputs())).byName();
    }

    /** Returns the node that runs a wired object, or nothing if the run has stopped or has not been placed yet. */
    public Optional<NodeRecord> nodeOf(long run, String object) {
        ClusterStatus cluster = status();
        RunStatus status = numbered(run);
        if (status.phase() != Phase.RUNNING) {
            return Optional.empty();
        }
        ShardMap layout = layouts.computeIfAbsent(run, _ -> ShardMap.inPlan(fetch(status.plan())));
        int owner = status.owners().get(layout.shardOf(object));
        return cluster.processes().stream().filter(node -> node.node() == owner).findAny();
    }

    /** Returns the serial of the run that this client's latest submission has yielded. */
    public RunSerial latestSerial() {
        return submitter.latestSerial();
    }

    /** Gives no later run a number up to {@code lastRun}. */
    public void skipRuns(long lastRun) {
        line.ask(new Request.SkipRuns(lastRun), Reply.Done.class);
    }

    /** Stops a run, unless it has stopped already. What it has saved stays. */
    public void cancel(long run) {
        watcher.refuseDoubtsAboutNumber(run);
        line.ask(new Request.Cancel(run), Reply.Done.class);
    }

    /** Deletes a run that has stopped and is not held, with its twin and its results, for good. */
    public void delete(String identity) {
        line.ask(new Request.Delete(identity), Reply.Done.class);
    }

    /** Keeps a run from being deleted, or with an empty reason lifts that. */
    public void hold(String identity, String reason) {
        line.ask(Request.Hold.after(status(), identity, reason), Reply.Done.class);
    }

    /** Has runs deleted once they have been over for so long, or with zero never. */
    public void retain(Duration time, boolean awaitsArchive) {
        retain(time, awaitsArchive, Deletions.NOT_SUSPENDED);
    }

    /** Does the same, and lets runs be deleted again if the {@link ClusterStatus#suspension} is still the one that this {@code confirms}. */
    public void retain(Duration time, boolean awaitsArchive, long confirms) {
        line.ask(new Request.Retain(time.toMillis(), awaitsArchive, confirms, line.newCommandId()), Reply.Done.class);
    }

    /** Tells a retention rule that awaits the cluster's archive which runs are whole there. See {@link Request.Archived}. */
    public void noteArchived(long archive, Map<String, Boolean> isWhole) {
        line.ask(new Request.Archived(archive, isWhole, line.newCommandId()), Reply.Done.class);
    }

    /** See {@link Request.Safeguard}. */
    public void safeguard(Safeguards asked, boolean replaces) {
        line.ask(new Request.Safeguard(asked, replaces, line.newCommandId()), Reply.Done.class);
    }

    /** See {@link Request.AwaitArchive}. */
    public void awaitArchive(boolean disputes) {
        line.ask(new Request.AwaitArchive(disputes), Reply.Done.class);
    }

    /** Moves shards and any replica off a node, or, with false, lets it take them again. It does not wait for them to go. */
    public void drain(Address node, boolean draining) {
        line.ask(new Request.Drain(node, draining, line.newCommandId()), Reply.Done.class);
    }

    /** Waits until a draining node runs nothing, and every saved result that it holds has copies on nodes that stay. */
    public void awaitDrained(Address node) {
        line.ask(new Request.Drained(node), Reply.Done.class);
    }

    /** Takes a node out for good, and counts its disk as lost. A live node is drained first, and this waits for that. */
    public void remove(Address node) {
        line.ask(new Request.Remove(node, line.newCommandId()), Reply.Done.class);
    }

    /** Returns what each live node has counted, for its transport and for a running run. A silent node is left out. */
    public Map<NodeRecord, Map<String, Long>> counters(long run) {
        Map<NodeRecord, Map<String, Long>> counters = new LinkedHashMap<>();
        ScatterGather.ask(
                        calls, status().liveProcesses(), new Request.Counters(run), Reply.Counters.class, COUNTERS_WAIT)
                .forEach((node, reply) -> counters.put(node, reply.counters()));
        return counters;
    }

    /** Returns a reader of what a run has logged: of one object with its children and tasks, or of all if that is empty. */
    public LogReader logOf(String identity, String object) {
        return new LogReader(calls, identity, object);
    }

    /** See {@link BucketInput#at}. */
    public Optional<RandomAccessInput> inputInBucket(String place, Consumer<String> onRefusal) {
        var nodes = new AtomicReference<>(awaitMembers(1).nodes());
        var servers = new BucketClient(
                transport, () -> Objects.requireNonNull(nodes.get()), () -> nodes.set(status().nodes()), patience);
        return BucketInput.at(place, servers, onRefusal);
    }

    public AccessClient access() {
        return new AccessClient(line, transport);
    }

    /** Asks all live nodes how they are, and what they are doing for those of {@code runs} that are running. */
    public Inspection inspect(LongPredicate runs) {
        return Inspection.gather(status(), runs, calls);
    }

    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        submitter.giveUpUnsubmitted();
        line.close();
        blobs.close();
        Leader leader = line.leader();
        if (leader == null) {
            transport.close();
        } else {
            connections.keep(key, transport, leader);
        }
    }

    private boolean answers(Leader last) {
        return calls.send(last.address(), new Request.WhoLeads(), PING_WAIT)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private ClusterStatus outlineWithANode(String runKey) {
        ClusterStatus outline = outline(runKey);
        return outline.live().isEmpty() ? awaitMembers(1) : outline;
    }

    /** Has later submissions cut finely enough for so many cores, if fewer are live. */
    public void expectCores(int cores) {
        submitter.expectCores(cores);
    }

    /** Returns where one run stands. */
    public RunStatus numbered(long run) {
        return watcher.numbered(run);
    }

    Transfers transfers() {
        return transfers;
    }

    Submitter submitter() {
        return submitter;
    }
}
