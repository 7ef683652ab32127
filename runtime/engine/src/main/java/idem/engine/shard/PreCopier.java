package idem.engine.shard;

import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.LayerBlob;
import idem.engine.links.Links;
import idem.engine.protocol.Direction;
import idem.engine.protocol.StandbyState;
import idem.engine.run.Owner;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageChain;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the memory of a shard's successor up to date, by {@link StandbyState}s. The first after a commit names the committed
 * checkpoint. Each later one is an interim checkpoint, of what has changed since the one before, and is taken only if it
 * costs far less than the replay that it spares. So a hub, which takes much and sends little, keeps its own replay short.
 * A shard that moves takes only one, which is its last.
 */
final class PreCopier {
    /** A loss is rare, so guarding against one may take only a twentieth of a node's time. */
    private static final int REPLAYS_PER_COST_FOR_A_LOSS = 20;

    private static final int LEAST_REPLAYS_PER_COST_FOR_A_LOSS = 4;

    /** A shard stands still while its last image is written and sent, and about as long again while that is read. */
    private static final int STALL_PER_COST = 2;

    /** A shorter replay or fetch is small beside the time that it takes to find a loss and name new owners. */
    private static final long LEAST_WORTH_SPARING_NS = 300_000_000;

    /** Epochs that commit sooner after their calls can come often enough for any shard. */
    private static final long SLOW_COMMIT_NS = 250_000_000;

    /** About what small machines spend on sending or fetching one copy. */
    private static final long SENDING_NS = 2_000_000;

    private static final long SENDING_NS_PER_BYTE = 20;

    /** A new owner is sent again all that has come since its image, over one link. */
    private static final long RESENDING_NS_PER_BYTE = 5;

    /** An offer is one packet, which holds up those behind it. */
    private static final int MOST_BYTES = 16 << 20;

    /** A successor that takes longer has failed, or has no room. */
    private static final long PATIENCE_NS = 4_000_000_000L;

    private static final long UNKNOWN_BYTES = Integer.MAX_VALUE;
    private static final int NOBODY = Owner.NOBODY.node();

    private final int shard;
    private final int incarnation;
    private final ShardEnvironment world;
    private final Driver driver;
    private final Checkpoints checkpoints;
    private final Inflow inflow;

    private int successor = NOBODY;
    private boolean moving;

    private boolean offerOwed;
    private boolean wantsSuccessor;
    private int offers;
    private @Nullable Sent awaited;
    private @Nullable Sent held;

    /** What the last image cost. Until there has been one, the state may be of any size. */
    private long imageBytes = UNKNOWN_BYTES;

    private long snapshotNs;
    private long imagedRecoveryNs;
    private long imagedSteps;
    private long calledNs;
    private boolean commitsAreQuick;

    private record Sent(
            int number,
            long atNs,
            long replayNs,
            List<Layer> layers,
            @Nullable ImageChain chain) {}

    PreCopier(
            int shard, int incarnation, ShardEnvironment world, Driver driver, Checkpoints checkpoints, Inflow inflow) {
        this.inflow = inflow;
        this.driver = driver;
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.checkpoints = checkpoints;
    }

    /** Hears what an image of either kind cost, and expects the next to cost the same. */
    void observe(long tookNs, long bytes) {
        snapshotNs = tookNs;
        imageBytes = bytes;
    }

    /** Hears when the last checkpoint was called for. A hub takes its own last, so the commit always follows soon after that. */
    void checkpointed(long calledAtNs) {
        calledNs = calledAtNs;
    }

    /** A shard that has done without interims for a whole epoch gives its successor up. */
    void committed(long nowNs) {
        commitsAreQuick = nowNs - calledNs < SLOW_COMMIT_NS;
        boolean needed = !moving
                && (imagedRecoveryNs > 0 || isDearToFetch() || world.tuning().eagerInterims());
        follow(needed ? successor : NOBODY);
        moving = false;
    }

    /** Hears who is to take the shard over. A repeat takes no further image, which the successor would chase. */
    void name(int node, boolean move) {
        if (move || successor == NOBODY) {

            moving = move;
            offerOwed = true;
            if (node != successor) {
                follow(node);
            }
        }
    }

    void confirm(int number) {
        if (awaited != null && awaited.number == number) {
            held = awaited;
            awaited = null;
        }
    }

    /** Says whether the shard is to move to {@code node}, and that has all that a last image would build on. */
    boolean isReadyFor(int node) {
        return moving && node == successor && held != null && awaited == null;
    }

    /** Guesses whether an offer could hold an image and so much more.  */
    boolean mayFit(long stateBytes, long moreBytes) {
        return nextImageBytes(stateBytes) + moreBytes <= mostBytes();
    }

    boolean wantsSuccessor() {
        return wantsSuccessor;
    }

    /** Returns how much of the work since the last commit a replay is spared. */
    long sparedReplayNs() {
        return held == null ? 0 : held.replayNs;
    }

    /**
     * Says whether to take one now.
     *
     * @param replayNs from the committed checkpoint
     * @param busy whether objects would wait for it
     */
    boolean isDue(long nowNs, long replayNs, long logBytes, long steps, boolean busy) {
        if (awaited != null && nowNs - awaited.atNs > PATIENCE_NS) {
            follow(moving ? successor : NOBODY);
        }
        boolean pays = world.tuning().eagerInterims()
                ? steps != imagedSteps
                : pays(recoveryNs(replayNs) - imagedRecoveryNs, imageBytes + logBytes, busy);
        wantsSuccessor = successor == NOBODY && (wantsSuccessor || pays || isDearToFetch());
        return pays && !moving && successor != NOBODY && awaited == null;
    }

    /** Estimates how long the shard would stand still if it moved now. It takes the same sizes as {@link #mayFit}. */
    long moveStallNs(long replayNs, long stateBytes, long moreBytes) {
        return mayFit(stateBytes, moreBytes)
                ? STALL_PER_COST * costNs(nextImageBytes(stateBytes) + moreBytes)
                : replayNs + SENDING_NS_PER_BYTE * (inflow.bytes() + stateBytes);
    }

    /** Returns what the next one may build on. */
    ImageChain foundation(int epoch) {
        return held == null || held.chain == null ? checkpoints.foundation(epoch) : held.chain;
    }

    /** Sends an image that was built on the {@link #foundation}, and returns how many bytes that took, or 0 if it is too large. It is the shard's last if that is moving. */
    long send(Image image, List<Links.InFlight> logs, int epoch, long nowNs, long replayNs, long steps) {
        imagedRecoveryNs = recoveryNs(replayNs);
        imagedSteps = steps;
        List<byte[]> contents = new ArrayList<>(List.of(image.blob(), LayerBlob.ofBatches(logs)));
        contents.addAll(0, image.apart());
        long bytes = contents.stream().mapToLong(content -> content.length).sum();
        if (bytes > mostBytes()) {
            return 0;
        }
        List<Layer> layers =
                Image.select(held == null || held.chain == null ? checkpoints.builtOn() : held.layers, image.kept());
        for (byte[] content : contents) {
            layers.add(Layer.inMemory(epoch, incarnation + "." + offers + "." + layers.size(), content.length));
        }
        if (moving) {
            driver.sealed();
        }
        offer(epoch, nowNs, replayNs, layers, image.chain(), contents);
        return bytes;
    }

    /** Tells a successor what to fetch, unless an interim has just done so. */
    void offerIfOwed(int epoch, long nowNs) {
        if (awaited == null) {
            if (offerOwed && held != null) {
                offer(epoch, nowNs, held.replayNs, held.layers, held.chain, List.of());
            } else if (offerOwed) {
                offer(epoch, nowNs, 0, checkpoints.committed(), null, List.of());
            }
        }
    }

    private void offer(
            int epoch,
            long nowNs,
            long replayNs,
            List<Layer> layers,
            @Nullable ImageChain chain,
            List<byte[]> contents) {
        var id = new StandbyState.Id(shard, incarnation, offers++);
        awaited = new Sent(id.number(), nowNs, replayNs, layers, chain);
        offerOwed = false;
        StandbyState.Purpose purpose = !moving
                ? StandbyState.Purpose.GUARD
                : contents.isEmpty() ? StandbyState.Purpose.MOVE : StandbyState.Purpose.SEALED;
        var offer = new StandbyState(id, epoch, purpose, replayNs, layers, contents);
        world.network().toHost(successor, new Direction.Prefetch(offer).toPacket());
    }

    private boolean pays(long sparedNs, long bytes, boolean busy) {
        long costNs = costNs(bytes);
        if (bytes > mostBytes()) {
            return false;
        }
        // One that waits for a pause in the work is likely to find the queues short, and to hold nobody up.
        return !commitsAreQuick
                && sparedNs / (busy ? 2 : 1) > Math.max(LEAST_WORTH_SPARING_NS, replaysPerCostForALoss() * costNs);
    }

    /** The cost falls on one of the node's cores, and few of its shards have successors. */
    private int replaysPerCostForALoss() {
        return Math.max(
                LEAST_REPLAYS_PER_COST_FOR_A_LOSS,
                REPLAYS_PER_COST_FOR_A_LOSS / world.tuning().cores());
    }

    /** Before the first image, all the state would be in it. */
    private long nextImageBytes(long stateBytes) {
        return imageBytes == UNKNOWN_BYTES ? stateBytes : imageBytes;
    }

    /** A hub may compute little, and yet take long to be sent its requests again. */
    private long recoveryNs(long replayNs) {
        return replayNs + RESENDING_NS_PER_BYTE * inflow.bytes();
    }

    private long costNs(long bytes) {
        return SENDING_NS + snapshotNs + SENDING_NS_PER_BYTE * bytes;
    }

    private boolean isDearToFetch() {
        return SENDING_NS_PER_BYTE * checkpoints.committedBytes() > LEAST_WORTH_SPARING_NS;
    }

    /** Queues are sized by the heap, and a small heap can't take a large packet either. */
    private long mostBytes() {
        return Math.clamp(4 * world.tuning().queueBytes(), 1 << 20, MOST_BYTES);
    }

    /** Begins anew, with a successor that is taken to have nothing. */
    private void follow(int node) {
        successor = node;
        offerOwed = node != NOBODY;
        wantsSuccessor = false;
        awaited = null;
        held = null;
        imagedRecoveryNs = 0;
        imagedSteps = -1;
    }
}
