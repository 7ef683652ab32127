package idem.cluster.client;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.BlobClient;
import idem.cluster.store.BlobClient.Transfer;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Transport;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.trace.RunTrace;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnreadableInputError;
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
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A connection to a cluster. Its methods block, carry on through failovers, and throw {@link ClusterException} when the
 * cluster refuses them or stays silent for longer than the client's patience. What they read is linearizable: a result
 * that has been seen is seen by every later call. They also throw rather than answer for a run of which a disk knows
 * better, as one may after a restore from a backup. It is thread-safe.
 */
public final class ClusterClient implements AutoCloseable {
    public static final Duration USUAL_PATIENCE = Duration.ofSeconds(60);

    private static final Duration WATCH_WAIT = Duration.ofMillis(500);
    private static final Duration POLL = Duration.ofMillis(20);
    /** How often a slow transfer looks for nodes that have come or gone. */
    private static final Duration REFRESH = Duration.ofSeconds(1);
    /** A transfer may stand still for the client's patience, and this on top, since a disk syncs a blob only at its end. */
    private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

    /** How often a submission is stored, if the leader keeps finding some of it gone. */
    private static final int MOST_UPLOADS = 12;

    private final Transport transport;
    private final Calls calls;
    private final LeaderClient line;
    private final BlobClient blobs;
    private final EarlyUploads earlyUploads;
    private final Duration patience;
    private final Map<Long, ShardMap> layouts = new ConcurrentHashMap<>();
    private volatile int expectedCores;
    private volatile boolean refusesDoubts = true;

    private ClusterClient(ClusterConfig config, Duration patience) throws IOException {
        this.transport = Transport.client(config);
        this.calls = new Calls(transport);
        this.line = new LeaderClient(config, calls, transport.loop(), patience);
        this.blobs = new BlobClient(transport, line.directory());
        this.earlyUploads = new EarlyUploads(blobs);
        this.patience = patience;
    }

    /** Returns at once. The first call finds the leader. */
    public static ClusterClient connect(ClusterConfig config) throws IOException {
        return connect(config, USUAL_PATIENCE);
    }

    public static ClusterClient connect(ClusterConfig config, Duration patience) throws IOException {
        return new ClusterClient(config, patience);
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
        refusesDoubts = false;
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

    /** Tells a listener of every status that this client gets. */
    public void onStatus(Consumer<ClusterStatus> listener) {
        line.onStatus(listener);
    }

    public ClusterStatus status() {
        return line.status();
    }

    /**
     * Finds the leader, and has it begin to check a program's code as soon as that is known. Then it stores the {@code files} that the
     * wiring hands to objects, as they come, until this client's first submission begins. It only saves time.
     */
    public void sendAhead(CompletableFuture<Originals> code, BlockingQueue<RunInput> files)
            throws InterruptedException {
        status();
        byte[] originals = SecondCheck.encode(code.join());
        if (originals.length <= Request.BeginCheck.MOST_BYTES) {
            line.tell(new Request.BeginCheck(originals));
        }
        earlyUploads.storeUntilTaken(files);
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
                UUID.randomUUID(),
                RunOptions.NONE.with(Checks.SPOT),
                name,
                program,
                jar,
                () -> new InputHashes(inputHashes),
                _ -> {});
    }

    /**
     * Does the same for a caller that must know the run's identity beforehand. It must be new. If a run has the booking's key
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
        int[] cores = coresByNode();
        try (Uploads uploads = earlyUploads.take()) {
            uploads.input().onProgress(onProgress);
            uploads.input().add(program.input());
            return submit(
                    identity,
                    booking.checks().audit(),
                    program,
                    cores,
                    jar,
                    inputHashes,
                    uploads,
                    (storedJar, storedHashes) -> new Origin(
                            name,
                            storedJar,
                            Origin.codeSha256Of(program),
                            storedHashes,
                            Runtime.version().toString(),
                            Build.describe(),
                            System.currentTimeMillis(),
                            booking));
        }
    }

    private long submit(
            UUID identity,
            boolean isAudited,
            CheckedProgram program,
            int[] cores,
            byte[] jar,
            Supplier<InputHashes> inputHashes,
            Uploads uploads,
            BiFunction<BlobRef, BlobRef, Origin> originOf) {
        uploads.start(jar);
        Submission submission;
        List<byte[]> contents;
        List<BlobRef> stored;
        try {
            submission = Submission.of(
                    program, cores.length, IntStream.of(cores).sum(), uploads::start, () -> awaitInput(uploads));
            submission = isAudited ? submission.audited() : submission;
            uploads.start(submission.plan());
            uploads.start(submission.originals());
            byte[] hashes = InputHashes.CODEC.encode(inputHashes.get());
            uploads.start(hashes);
            contents = Stream.concat(Stream.of(jar, hashes, submission.plan()), submission.packsAndOriginals().stream())
                    .toList();
            stored = await(uploads, contents);
        } catch (ClusterException e) {
            throw giveUp(uploads, e);
        }
        for (int attempt = 1; ; attempt++) {
            Origin origin = originOf.apply(stored.get(0), stored.get(1));
            RunState state = RunState.submitted(stored.get(2), stored.subList(3, stored.size()), submission.shards())
                    .along(submission.line())
                    .withInput(uploads.input().stored());
            switch (record(new Request.Submit(identity.toString(), origin, state))) {
                case Reply.Submitted submitted -> {
                    return submitted.run();
                }
                case Reply.KeyTaken(String why) -> throw giveUp(uploads, new KeyTakenException(why));
                case Reply.StoreAgain(List<BlobRef> lacking) -> {
                    try {
                        startAgain(uploads, lacking, attempt);
                        stored = await(uploads, contents);
                    } catch (ClusterException e) {
                        throw giveUpAfterSending(identity.toString(), uploads, e);
                    }
                }
            }
        }
    }

    /**
     * Waits until a run has saved more than {@code knownResults} results, or has stopped, or {@code wait} has passed.
     * When there are thousands of new results, it returns only the first of them.
     */
    public Reply.Watched watch(long run, int knownResults, Duration wait) {
        Reply.Watched news = page(run, knownResults, wait);
        RunStatus status = news.status();
        // Whoever follows a run is checked at the start and at the end, since a status is dear in a large cluster.
        if (status.phase() != Phase.RUNNING || knownResults <= 0 || knownResults > status.results()) {
            refuseDoubtsAbout(status);
        }
        return news;
    }

    /** Returns what a run's results have waited for. It is empty if none is saved yet, or the run stopped long ago. */
    public RunTrace trace(long run) {
        refuseIf(cluster -> cluster.doubtAboutNumber(run));
        return line.ask(new Request.Trace(run), Reply.Traced.class).trace();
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
        ResultStream follower = new ResultStream(identity, onResult);
        int known = 0;
        while (true) {
            Reply.Watched news = page(run, known, WATCH_WAIT);
            if (news.status().phase() != Phase.RUNNING || news.status().results() < known) {
                // A count is a place in one history. One that was restored from a backup saves in another order.
                news = allPages(run);
                known = 0;
            }
            follower.take(news);
            known += news.results().size();
            onStatus.accept(news.status());
            if (news.status().phase() != Phase.RUNNING) {
                RunStatus end = news.status();
                refuseIf(cluster -> cluster.doubtAboutResults(end));
                return end;
            }
        }
    }

    /** Lists the results that a run has saved so far, in the order saved. */
    public List<SavedResult> results(long run) {
        return listing(run).results();
    }

    /** Returns a run's status, with all the results that it had saved by then. */
    public Reply.Watched listing(long run) {
        Reply.Watched listing = allPages(run);
        refuseDoubtsAbout(listing.status());
        return listing;
    }

    private Reply.Watched allPages(long run) {
        Map<String, SavedResult> results = new LinkedHashMap<>();
        String identity = null;
        while (true) {
            int known = results.size();
            Reply.Watched page = page(run, known, Duration.ZERO);
            page.results().forEach(result -> results.put(result.name(), result));
            boolean wentBack = results.size() != known + page.results().size()
                    || results.size() > page.status().results()
                    || !page.status().identity().equals(identity);
            identity = page.status().identity();
            if (known > 0 && wentBack) {
                results.clear();
            } else if (results.size() >= page.status().results()) {
                return new Reply.Watched(page.status(), List.copyOf(results.values()), page.voters());
            }
        }
    }

    /** Fetches a result that fits in the heap. */
    public byte[] fetch(SavedResult result) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(result.size()));
        result.chunks().forEach(chunk -> content.put(fetch(chunk)));
        return content.array();
    }

    /** Fetches a result's chunk, an outcome or a program's jar, and checks it against its hash. */
    public byte[] fetch(BlobRef blob) {
        if (line.directory().known().isEmpty()) {
            status();
        }
        return transfer(blobs.fetch(blob), blob.size(), "fetch blob " + blob.sha256(), () -> {});
    }

    /** Lists the names of a run's results of which no live node has a sound copy, as far as the leader knows. */
    public List<String> unreachable(long run) {
        return line.ask(new Request.Unreachable(run), Reply.Unreachable.class).names();
    }

    /** Says whether any disk that a blob names was live when the cluster was last asked. */
    public boolean hasLiveHolder(BlobRef blob) {
        return line.directory().live().stream().anyMatch(disk -> blob.holders().contains(disk.id()));
    }

    /** Does the same as {@link #fetch}, but returns nothing if no disk holds the blob any more. */
    public Optional<byte[]> fetchUnlessGone(BlobRef blob) {
        try {
            // A recovery gives no holder to a blob that it did not find.
            return blob.holders().isEmpty() ? Optional.empty() : Optional.of(fetch(blob));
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
        return cluster.nodes().stream().filter(node -> node.node() == owner).findAny();
    }

    /** Gives no later run a number up to {@code lastRun}. */
    public void skipRuns(long lastRun) {
        line.ask(new Request.SkipRuns(lastRun), Reply.Done.class);
    }

    /** Stops a run, unless it has stopped already. What it has saved stays. */
    public void cancel(long run) {
        refuseIf(cluster -> cluster.doubtAboutNumber(run));
        line.ask(new Request.Cancel(run), Reply.Done.class);
    }

    /** Deletes a run that has stopped and is not held, with its twin and its results, for good. */
    public void delete(String identity) {
        line.ask(new Request.Delete(identity), Reply.Done.class);
    }

    /** Keeps a run from being deleted, or with an empty reason lifts that. */
    public void hold(String identity, String reason) {
        line.ask(new Request.Hold(identity, reason, System.currentTimeMillis()), Reply.Done.class);
    }

    /** Has runs deleted once they have been over for so long, or with zero never. */
    public void retain(Duration time) {
        line.ask(new Request.Retain(time.toMillis()), Reply.Done.class);
    }

    /** Moves shards and any seat off a node, or, with false, lets it take them again. It does not wait for them to go. */
    public void drain(Address node, boolean draining) {
        line.ask(new Request.Drain(node, draining), Reply.Done.class);
    }

    /** Waits until a draining node runs nothing, and every saved result that it holds has copies on nodes that stay. */
    public void awaitDrained(Address node) {
        line.ask(new Request.Drained(node), Reply.Done.class);
    }

    /** Takes a node out for good, and counts its disk as lost. A live node is drained first, and this waits for that. */
    public void remove(Address node) {
        line.ask(new Request.Remove(node), Reply.Done.class);
    }

    /** Returns what each live node has counted, for its transport and for a running run. A silent node is left out. */
    public Map<NodeRecord, Map<String, Long>> counters(long run) {
        Map<NodeRecord, Map<String, Long>> counters = new LinkedHashMap<>();
        ScatterGather.ask(calls, status().live(), new Request.Counters(run), Reply.Counters.class, REFRESH)
                .forEach((node, reply) -> counters.put(node, reply.counters()));
        return counters;
    }

    /** Returns a reader of what a run has logged: of one object with its children and tasks, or of all if that is empty. */
    public LogReader logOf(String identity, String object) {
        return new LogReader(calls, identity, object);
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
        earlyUploads.giveUp().ifPresent(hashes -> line.tell(new Request.GiveUp(hashes)));
        blobs.close();
        transport.close();
    }

    /** The last step of a submission, after which the run may exist whatever this client hears. */
    Reply.Admission record(Request.Submit submit) {
        Reply reply;
        try {
            reply = line.answerTo(submit, Reply.Admission.class);
        } catch (ClusterException silence) {
            throw new UnconfirmedSubmissionException(submit.identity(), silence);
        }
        if (reply instanceof Reply.Refused refused) {
            throw new ClusterException(refused.why());
        }
        return (Reply.Admission) reply;
    }

    /** Has later submissions cut finely enough for so many cores, if fewer are live. */
    public void expectCores(int cores) {
        expectedCores = cores;
    }

    /** Returns where one run stands. */
    public RunStatus numbered(long run) {
        RunStatus status = page(run, Integer.MAX_VALUE, Duration.ZERO).status();
        refuseIf(cluster -> cluster.doubtAboutNumber(run));
        return status;
    }

    /** Takes the nodes that are yet to come to be like the largest that is live. */
    private int[] coresByNode() {
        int[] live = awaitMembers(1).live().stream()
                .filter(node -> !node.draining())
                .mapToInt(node -> node.who().cores())
                .toArray();
        int largest = IntStream.of(live).max().orElse(1);
        int coming = Math.ceilDiv(Math.max(0, expectedCores - IntStream.of(live).sum()), largest);
        return IntStream.concat(
                        IntStream.of(live), IntStream.generate(() -> largest).limit(coming))
                .toArray();
    }

    private Reply.Watched page(long run, int knownResults, Duration wait) {
        Reply reply = line.answerTo(new Request.Watch(run, knownResults, wait.toMillis()), Reply.Watched.class);
        if (reply instanceof Reply.Refused refused) {
            if (refused.equals(Reply.Refused.noSuchRun(run))) {
                refuseIf(cluster -> cluster.doubtAboutNumber(run));
            }
            throw new ClusterException(refused.why());
        }
        Reply.Watched news = (Reply.Watched) reply;
        line.votersAre(news.voters());
        return news;
    }

    private void refuseDoubtsAbout(RunStatus run) {
        refuseIf(cluster -> cluster.doubtAboutNumber(run.id()).or(() -> cluster.doubtAboutResults(run)));
    }

    private void refuseIf(Function<ClusterStatus, Optional<String>> doubt) {
        if (refusesDoubts) {
            doubt.apply(status()).ifPresent(why -> {
                throw new ClusterException(why);
            });
        }
    }

    private List<BlobRef> await(Uploads uploads, List<byte[]> contents) {
        awaitInput(uploads);
        long bytes = uploads.bytes();
        return contents.stream()
                .map(content ->
                        transfer(blobs.storing(uploads.of(content)), bytes, "store the program", uploads::holdIfDue))
                .toList();
    }

    private SortedMap<String, List<BlobRef>> awaitInput(Uploads uploads) {
        try {
            transfer(uploads.input().transfer(), InputUpload.MOST_BYTES_AT_ONCE, "store the input", uploads::holdIfDue);
        } catch (ClusterException e) {
            throw e.getCause() instanceof UnreadableInputError unreadable ? unreadable.asRefusal() : e;
        }
        return uploads.input().chunksByFile();
    }

    private void startAgain(Uploads uploads, List<BlobRef> lacking, int attempt) {
        if (attempt == MOST_UPLOADS) {
            throw new ClusterException(
                    "could not store the program: too few of the machines that stay kept it; `idem status` shows which are down, full or draining");
        }
        LeaderClient.pause(Timeouts.RETRY.multipliedBy(attempt));
        status();
        uploads.startAgain(lacking);
    }

    /** The leader also asks for blobs again if they have gone while it recorded the run, which then exists. */
    private ClusterException giveUpAfterSending(String identity, Uploads uploads, ClusterException why) {
        if (isSurelyAbsent(identity)) {
            return giveUp(uploads, why);
        }
        return new UnconfirmedSubmissionException(identity, why);
    }

    private boolean isSurelyAbsent(String identity) {
        try {
            return status().runs().stream().noneMatch(run -> run.identity().equals(identity));
        } catch (ClusterException silence) {
            return false;
        }
    }

    /** Makes room for the runs that are under way. If the leader does not hear of it, the blobs only stay longer. */
    private ClusterException giveUp(Uploads uploads, ClusterException why) {
        line.tell(new Request.GiveUp(uploads.giveUp()));
        return why;
    }

    <T> T transfer(Transfer<T> transfer, long bytes, String purpose, Runnable meanwhile) {
        Duration limit = patience.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
        AwakeDeadline deadline = new AwakeDeadline(limit);
        long progress = transfer.progress().getAsLong();
        try {
            while (true) {
                meanwhile.run();
                try {
                    return transfer.result().get(REFRESH.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException slow) {
                    status();
                }
                long before = progress;
                progress = transfer.progress().getAsLong();
                if (progress != before) {
                    deadline.restart();
                } else if (deadline.hasPassed() && !transfer.result().isDone()) {
                    line.overdue("could not " + purpose + " in " + limit.toSeconds()
                            + " s; `idem status` shows which nodes are down");
                    deadline.restart();
                }
            }
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new ClusterException("could not " + purpose + ": " + cause.getMessage(), cause);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted while trying to " + purpose, e);
        } finally {
            transfer.result().cancel(true);
        }
    }
}
