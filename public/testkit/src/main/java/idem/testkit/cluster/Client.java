package idem.testkit.cluster;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunOptions;
import idem.cluster.membership.Directory;
import idem.cluster.membership.LeaderSearch;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.BlobClient;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import idem.engine.partition.PlacementOrder;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.testkit.simulation.Pace;
import idem.testkit.simulation.Violation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits the program and follows its run, as a user's process does. No fault strikes it. */
final class Client {
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final long WATCH_MS = 300;

    /** The results that it has been told of, in order. */
    final List<SavedResult> results = new ArrayList<>();

    private final World world;
    private final Core core;
    private final Calls calls;
    private final Directory directory = new Directory(request -> ask(request, Reply.class));
    private final LeaderSearch search;
    private final BlobClient blobs;
    private @Nullable Leader leader;
    private @Nullable ClusterStatus cluster;
    private @Nullable RunStatus stopped;
    private final List<Double> toldS = new ArrayList<>();
    private long submittedNs;
    private double stoppedS = Double.NaN;

    Client(World world) {
        this.world = world;
        var server = new Server(new Address("client", 1), world.newDisk(), 1);
        core = world.newCore(server);
        var transport = new Transport(new ModelLinks(world, server, core, null));
        calls = new Calls(transport);
        search = new LeaderSearch(world.config, calls, directory, core);
        blobs = new BlobClient(transport, directory);
        core.execute(this::refresh);
    }

    /** Returns the latest status that a leader has given. */
    Optional<ClusterStatus> cluster() {
        return Optional.ofNullable(cluster);
    }

    /** Returns the run's last status, once it has stopped and all its results have been listed. */
    Optional<RunStatus> stopped() {
        return Optional.ofNullable(stopped);
    }

    Pace pace() {
        return Pace.of(toldS.stream().mapToDouble(atS -> atS).toArray(), stoppedS);
    }

    void submit() {
        submit(Checks.NONE);
    }

    void submit(Checks checks) {
        submittedNs = world.timeline.nowNs();
        submit("only", "", RunOptions.NONE.with(checks), run -> {
            if (checks.confirm()) {
                submit("twin", "", RunOptions.NONE.with(checks.ofTwin("only")), _ -> {});
            }
            watch(run);
        });
    }

    /** Submits a run of the program, and passes on its number. With another {@code code}, it passes for another program. */
    void submit(String identity, String code, RunOptions booking, LongConsumer accepted) {
        Submission submission = world.layout.submission();
        var _ = store(submission, blobs)
                .thenCompose(stored -> {
                    BlobRef plan = stored.getFirst();
                    var origin = new Origin("simulated", plan, code, plan, "", World.nameOfBuild(0), 0, booking);
                    // Shards are otherwise dealt out blindly, which makes more of their traffic cross the network.
                    PlacementOrder order =
                            submission.line().dedicated().length > 0 ? submission.line() : PlacementOrder.EMPTY;
                    RunState state = RunState.submitted(plan, stored.subList(1, stored.size()), submission.shards())
                            .along(order)
                            .withWiringInput(List.of(plan));
                    return ask(new Request.Submit(identity, origin, state), Reply.Admission.class);
                })
                .thenAccept(admission -> {
                    switch (admission) {
                        case Reply.Submitted submitted -> accepted.accept(submitted.run());
                        case Reply.KeyTaken taken ->
                            world.breach(Promise.PROGRESS).accept(taken.why());
                        case Reply.Unfit unfit -> world.breach(Promise.PROGRESS).accept(unfit.why());
                        case Reply.StoreAgain _, Reply.StillWiring _ ->
                            core.after(REFRESH, () -> submit(identity, code, booking, accepted));
                    }
                });
    }

    /** Stores the plan, and after it the packs. */
    static CompletableFuture<List<BlobRef>> store(Submission submission, BlobClient blobs) {
        List<CompletableFuture<BlobRef>> uploads = Stream.concat(
                        Stream.of(submission.plan()), submission.packsAndOriginals().stream())
                .map(blobs::putDurable)
                .toList();
        return CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> uploads.stream().map(CompletableFuture::join).toList());
    }

    CompletableFuture<byte[]> fetch(BlobRef blob) {
        return blobs.get(blob);
    }

    /** Puts a request to whichever node leads, until one gives the kind of reply that is wanted. */
    <R extends Reply> CompletableFuture<R> ask(Request request, Class<R> wanted) {
        var answer = new CompletableFuture<R>();
        core.execute(() -> attempt(request, wanted, answer));
        return answer;
    }

    private <R extends Reply> void attempt(Request request, Class<R> wanted, CompletableFuture<R> answer) {
        Duration timeout = TIMEOUT.plusNanos(10 * (world.conditions.latencyNs() + world.conditions.syncNs()));
        var _ = (leader == null ? search.find() : CompletableFuture.completedFuture(Optional.of(leader)))
                .thenCompose(found -> {
                    leader = found.orElseThrow();
                    return calls.send(leader.address(), request, timeout);
                })
                .whenComplete((reply, _) -> {
                    if (wanted.isInstance(reply) && !(reply instanceof Reply.Redirect)) {
                        search.succeeded();
                        core.execute(() -> answer.complete(wanted.cast(reply)));
                    } else {
                        leader = reply instanceof Reply.Redirect redirect ? redirect.leader() : null;
                        core.after(PAUSE, () -> attempt(request, wanted, answer));
                    }
                });
    }

    private void refresh() {
        long savedBefore = world.history.run().map(run -> run.results().size()).orElse(0);
        var _ = ask(new Request.Status(), Reply.Status.class).thenAccept(reply -> {
            ClusterStatus status = reply.status();
            cluster = status;
            directory.dropErased(status.processes());
            directory.update(status.processes(), status.voters(), status.nextVoters());
            search.votersAre(status.voters());
            long shown = status.runs().stream()
                    .limit(1)
                    .mapToLong(RunStatus::results)
                    .sum();
            if (shown < savedBefore) {
                world.breach(Promise.P2)
                        .accept("a read showed " + shown + " results, though " + savedBefore
                                + " had been saved before it");
            }
            core.after(REFRESH, this::refresh);
        });
    }

    private void watch(long run) {
        var _ = ask(new Request.Watch(run, results.size(), WATCH_MS), Reply.Watched.class)
                .thenAccept(news -> {
                    double nowS = StandardFaults.seconds(world.timeline.nowNs() - submittedNs);
                    results.addAll(news.results());
                    news.results().forEach(_ -> toldS.add(nowS));
                    if (news.status().phase() != Phase.RUNNING
                            && results.size() >= news.status().results()) {
                        stopped = news.status();
                        stoppedS = nowS;
                    } else {
                        watch(run);
                    }
                });
    }
}
