package idem.engine.host;

import idem.engine.channels.Surges;
import idem.engine.ports.Network;
import idem.engine.ports.SharedHeap;
import idem.engine.ports.Threads;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.Report.Handover.Step;
import idem.engine.protocol.StandbyState;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.shard.RunView;
import idem.engine.shard.ShardEnvironment;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Decides when the shards that come to a node are fetched and launched, and counts how they began. Those that come while other
 * nodes are away start a few at a time, and only while they fit. The host calls it under its own lock.
 */
final class ShardStarter {
    private static final System.Logger LOG = System.getLogger(ShardStarter.class.getName());

    private final CompletableFuture<ShardEnvironment> world;
    private final Threads workers;
    private final StateFetcher stateFetcher;
    private final Network network;
    private final UncommittedBytes backlog;
    private final Stragglers stragglers;
    private final Runnable giveWay;
    private final FailoverAdmission admission = new FailoverAdmission();
    private final RestoreLimiter restoreLimiter;
    private final Surges surges;
    private final long standbyBytes;
    private final List<Runnable> postponed = new ArrayList<>();

    /** The launches for which a worker has found room. */
    private final Queue<Runnable> weighed = new ConcurrentLinkedQueue<>();

    /** The incarnations that were handed to this node and can't start, by shard. Any other image would be a replay that nobody checks. */
    private final Map<Integer, Integer> withoutImage = new TreeMap<>();

    private boolean awaitsStragglers;

    private long shardsStarted;
    private long shardsRestored;
    private long movesFromInterims;
    private long recoveriesFromInterims;

    /** Makes one that runs {@code giveWay}, on a worker, when the node can shelter no more of the run. */
    ShardStarter(
            CompletableFuture<ShardEnvironment> world,
            Threads workers,
            StateFetcher stateFetcher,
            Network network,
            UncommittedBytes backlog,
            HostSettings settings,
            Stragglers stragglers,
            Runnable giveWay) {
        this.world = world;
        this.workers = workers;
        this.stateFetcher = stateFetcher;
        this.network = network;
        this.backlog = backlog;
        this.stragglers = stragglers;
        this.giveWay = giveWay;
        restoreLimiter = new RestoreLimiter(settings.intakeBytes());
        surges = new Surges(settings.heapBytes());
        standbyBytes = settings.standbyBytes();
    }

    /** Any thread may call it. */
    void useRoom(SharedHeap room) {
        admission.useRoom(room);
    }

    /** As {@link FailoverAdmission#sizeBytes}. Any thread may ask. */
    long shelteredBytes() {
        return admission.sizeBytes();
    }

    /** As {@link RestoreLimiter#passingBytes}. Any thread may ask. */
    long passingBytes() {
        return restoreLimiter.passingBytes();
    }

    /** Fetches a checkpoint of a shard that is not here, and tells those who wait for that. */
    void prefetch(StandbyState offer, List<Owner> owners) {
        StandbyState.Id id = offer.id();
        if (stateFetcher.prefetches().hasSealed(id.shard())) {
            return;
        }
        if (!offer.moving() && backlog.isSqueezed(standbyBytes)) {
            stateFetcher.prefetches().forget(id.shard());
            return;
        }
        Owner owner = owners.get(id.shard());
        if (owner.incarnation() == id.incarnation()) {
            var _ = stateFetcher.prefetch(offer).thenRun(() -> {
                if (offer.isSealed()) {
                    network.toCoordinator(heldReport(id).toPacket());
                    return;
                }
                if (id.number() != StandbyState.Id.BY_COORDINATOR) {
                    network.toHost(owner.node(), new Direction.Prefetched(id).toPacket());
                }
                if (offer.moving()) {
                    network.toCoordinator(new Report.Prefetched(id.shard()).toPacket());
                }
            });
        }
    }

    /** Starts nothing while the node has {@link Stragglers}. */
    void awaitStragglers() {
        awaitsStragglers = stragglers.areAny();
    }

    /** Launches a shard, now or when its turn comes. */
    void start(Direction.Start start, ShardRunner runner, RunView next, Direction.Intake intake) {
        if (next.owners().get(start.shard()).wasHandedOver() && !stateFetcher.hasLastImage(start, next)) {
            withoutImage.put(start.shard(), runner.incarnation());
            network.toCoordinator(new Report.Handover(start.shard(), runner.incarnation(), Step.IMAGE_LOST).toPacket());
        } else if (awaitsStragglers) {
            postponed.add(() -> {
                if (!runner.isDismissed()) {
                    start(start, runner, next, intake);
                }
            });
        } else if (intake != Direction.Intake.AT_ONCE && runner.incarnation() > ExecutionState.FIRST_INCARNATION) {
            launchInTurn(start, runner, next, intake == Direction.Intake.SHELTERED);
        } else {
            launch(start, runner, next);
        }
    }

    /** Lists what the coordinator must hear of the shards that are being handed to this node, until it has acted. */
    List<Report> handovers() {
        List<Report> reports = new ArrayList<>();
        stateFetcher.prefetches().sealed().forEach(id -> reports.add(heldReport(id)));
        withoutImage.forEach(
                (shard, incarnation) -> reports.add(new Report.Handover(shard, incarnation, Step.IMAGE_LOST)));
        return reports;
    }

    /** Launches the waiting shards that there is room to fetch by now. */
    void advance() {
        if (awaitsStragglers && !stragglers.areAny()) {
            awaitsStragglers = false;
            stragglers.clear();
            postponed.forEach(Runnable::run);
            postponed.clear();
        }
        for (Runnable launch = weighed.poll(); launch != null; launch = weighed.poll()) {
            launch.run();
        }
        restoreLimiter.advance();
    }

    void cancel(int shard, ShardRunner dismissed) {
        stragglers.hearOfDismissal(dismissed);
        stateFetcher.cancel(shard);
        admission.remove(shard);
        withoutImage.remove(shard);
    }

    Map<String, Long> counters() {
        return Map.ofEntries(
                Map.entry("shards_started", shardsStarted),
                Map.entry("shards_restored", shardsRestored),
                Map.entry("moves_from_interims", movesFromInterims),
                Map.entry("recoveries_from_interims", recoveriesFromInterims));
    }

    private static Report heldReport(StandbyState.Id id) {
        return new Report.Handover(id.shard(), id.incarnation(), Step.HELD);
    }

    private void launchInTurn(Direction.Start start, ShardRunner runner, RunView next, boolean onlyIfItFits) {
        admission.add(start.shard(), runner);
        if (onlyIfItFits) {
            runner.send(_ -> {
                if (admission.mustGiveWay()) {
                    giveWay.run();
                }
            });
        }
        Runnable launch = () -> launch(start, runner, next);
        if (stateFetcher.prefetches().has(start.shard())) {
            launch.run();
        } else {
            long bytes =
                    stateFetcher.bytesToFetch(start.checkpoint(), next.owners().size());
            restoreLimiter.add(runner, bytes, onlyIfItFits ? () -> launchOnceWeighed(bytes, runner, launch) : launch);
        }
    }

    private void launchOnceWeighed(long bytes, ShardRunner runner, Runnable launch) {
        if (admission.surelyFit(bytes)) {
            launch.run();
            return;
        }
        workers.execute(() -> {
            if (!runner.isDismissed() && admission.mustGiveWayBefore(bytes)) {
                giveWay.run();
            } else {
                weighed.add(() -> {
                    if (!runner.isDismissed()) {
                        launch.run();
                    }
                });
            }
        });
    }

    private void launch(Direction.Start start, ShardRunner runner, RunView next) {
        var _ = world.thenAccept(surroundings -> LOG.log(
                Level.DEBUG,
                () -> "starts shard " + start.shard() + ", with "
                        + String.join(" ", surroundings.program().namesIn(start.shard()))));
        boolean moving = stateFetcher.prefetches().isMovingHere(start.shard());
        boolean interim = stateFetcher.launch(start.shard(), surges, runner, next, start.checkpoint());
        if (start.checkpoint().isEmpty() && !interim) {
            shardsStarted++;
            var _ = world.thenAccept(surroundings -> {
                if (!surroundings.program().hasWiredObjectsIn(start.shard())) {
                    runner.status().noteBeginsEmpty();
                }
            });
        } else {
            shardsRestored++;
        }
        if (interim) {
            LOG.log(Level.DEBUG, () -> "shard " + start.shard() + " begins with an interim checkpoint");
        }
        movesFromInterims += interim && moving ? 1 : 0;
        recoveriesFromInterims += interim && !moving ? 1 : 0;
    }
}
