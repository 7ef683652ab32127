package idem.engine.shard;

import idem.engine.checkpoint.Interim;
import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.NewLayers;
import idem.engine.protocol.Direction;
import idem.engine.run.Owner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard takes an {@link Interim} checkpoint, and stores it. It does so when it is about to move, or has
 * worked so long since the last commit that its loss would hold the run up, but only if that costs far less than the
 * replay that it saves. So where epochs are slow, a hub, which takes much and sends little, keeps its own replay short.
 */
final class Interims {
    /** A loss is rare, so guarding against one may take only a twentieth of a shard's time. A move is certain. */
    private static final int REPLAYS_PER_COST_FOR_A_LOSS = 20;

    private static final int REPLAYS_PER_COST_FOR_A_MOVE = 2;
    /** A shorter replay is small beside the time that it takes to find a loss. */
    private static final long LEAST_REPLAY_FOR_A_LOSS_NS = 600_000_000;
    /** Quicker epochs can come often enough for any shard, and leave less on the disks. */
    private static final long SLOW_COMMIT_NS = 250_000_000;
    /** About what small machines spend on hashing, sending and syncing three copies. */
    private static final long STORING_NS = 10_000_000;

    private static final long STORING_NS_PER_BYTE = 60;

    private final int shard;
    private final int incarnation;
    private final Surroundings world;
    private final Driver driver;
    private final Checkpoints checkpoints;

    /** What the last image cost. Until there has been one, the state may be of any size. */
    private long imageCostNs = Long.MAX_VALUE / REPLAYS_PER_COST_FOR_A_LOSS / 2;

    private List<CompletableFuture<Layer>> storing = List.of();
    private @Nullable NewLayers stored;
    private long savedReplayNs;
    private long imagedSteps;
    private long checkpointedNs;
    private boolean commitsAreSlow;
    private int successor = Owner.NOBODY.node();
    private boolean newSuccessor;
    private boolean offerOwed;

    Interims(int shard, int incarnation, Surroundings world, Driver driver, Checkpoints checkpoints) {
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.driver = driver;
        this.checkpoints = checkpoints;
    }

    /** Hears what an image of either kind cost, and expects the next to cost the same. */
    void observe(long snapshotNs, long bytes) {
        imageCostNs = snapshotNs + STORING_NS_PER_BYTE * bytes;
    }

    void checkpointed(long nowNs) {
        checkpointedNs = nowNs;
    }

    void committed(long nowNs) {
        commitsAreSlow = nowNs - checkpointedNs > SLOW_COMMIT_NS;
        discard();
    }

    /** Hears that the shard is to move to {@code node}. A repeat takes no further image, which the successor would chase. */
    void handOver(int node) {
        newSuccessor |= node != successor;
        successor = node;
        offerOwed = true;
    }

    /** Returns how much of the work since the last commit a replay is spared. */
    long savedReplayNs() {
        return savedReplayNs;
    }

    /** Says whether to take one now, given how long a replay would take, what the logs hold, and how many steps its objects have taken. */
    boolean isDue(long replayNs, long logBytes, long steps) {
        if (!storing.isEmpty()) {
            return false;
        }
        if (world.tuning().eagerInterims()) {
            return steps != imagedSteps;
        }
        long costNs = STORING_NS + imageCostNs + STORING_NS_PER_BYTE * logBytes;
        return newSuccessor
                ? replayNs > REPLAYS_PER_COST_FOR_A_MOVE * costNs
                : commitsAreSlow
                        && replayNs > Math.max(LEAST_REPLAY_FOR_A_LOSS_NS, REPLAYS_PER_COST_FOR_A_LOSS * costNs);
    }

    /** Stores the layers of one that spares a further {@code replayNs}. */
    @SuppressWarnings("ReferenceEquality") // It is this very attempt that must not have been cancelled.
    void store(Direction.Standing standing, List<byte[]> contents, int kept, long replayNs, long steps) {
        imagedSteps = steps;
        int epoch = standing.epoch();
        List<CompletableFuture<Layer>> puts = world.bundler().storeApart(epoch, contents);
        storing = puts;
        var _ = CompletableFuture.allOf(puts.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> driver.post(() -> {
                    // After a failure there are no more until the next commit, whose checkpoint reports it.
                    if (storing == puts && failure == null) {
                        storing = List.of();
                        savedReplayNs += replayNs;
                        stored = checkpoints.onTop(
                                puts.stream().map(CompletableFuture::join).toList(), kept);
                        driver.stored(new Interim(shard, incarnation, standing.committed(), stored));
                    }
                }));
    }

    /** Tells a successor what to fetch, once that is stored. */
    void offerIfOwed() {
        newSuccessor = false;
        if (offerOwed && storing.isEmpty()) {
            offerOwed = false;
            List<Layer> committed = checkpoints.committed();
            List<Layer> layers = stored == null ? committed : stored.on(committed);
            world.network().toHost(successor, new Direction.Prefetch(shard, layers).toPacket());
        }
    }

    /** Gives up what is stored or being stored. */
    void discard() {
        storing.forEach(put -> put.cancel(false));
        storing = List.of();
        stored = null;
        savedReplayNs = 0;
    }
}
