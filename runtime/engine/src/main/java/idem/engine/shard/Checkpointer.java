package idem.engine.shard;

import idem.engine.checkpoint.Layer;
import idem.engine.futures.DeferredValues;
import idem.engine.futures.FutureName;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.TerminationCounts;
import idem.engine.protocol.UnfilledFutures;
import idem.engine.protocol.WaitForEdge;
import idem.engine.serving.InitialState;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageReader;
import java.util.List;
import java.util.stream.IntStream;

/** Takes a shard's checkpoints and interim checkpoints, restores it from them, and knows what losing it would cost. */
final class Checkpointer {
    private static final int LEAST_TAKEN_PER_SENT = 3;

    final Checkpoints checkpoints;
    final PreCopier interims;
    final Inflow inflow = new Inflow();

    private final ShardParts parts;
    private final Slices slices;
    private final Pinner pinner;
    private final ReplayCheck replays;
    private final ShardImage shardImage;
    private volatile long moveStallNs;
    private volatile long stateBytes;
    private volatile long unqueuedBytes;
    private long packetsReceived;

    /** The part of the last image of either kind that queues may account for. */
    private long imagedQueueBytes;

    Checkpointer(ShardParts parts, Slices slices, Pinner pinner, ReplayCheck replays) {
        this.parts = parts;
        this.slices = slices;
        this.pinner = pinner;
        this.replays = replays;
        shardImage = new ShardImage(parts);
        checkpoints = new Checkpoints(parts.index, parts.world, parts.driver, parts.links);
        interims = new PreCopier(parts.index, parts.incarnation, parts.world, parts.driver, checkpoints, inflow);
    }

    void start(byte[] initialImage) {
        if (parts.world.program().skips() != null) {
            stateBytes = InitialState.readGathered(parts.population, parts.services, parts.index, initialImage);
            unqueuedBytes = stateBytes;
            return;
        }
        var in = ImageReader.fromClient(parts.world.program().statics(), initialImage);
        InitialState.read(parts.population, parts.services, parts.index, in);
        stateBytes = in.sizeBytes();
        unqueuedBytes = stateBytes;
        checkpoints.startFromInitial(initialImage.length, in.chain());
    }

    void restore(List<Layer> checkpoint, List<Layer> layers, List<byte[]> blobs, long replayNs) {
        ImageReader in = shardImage.read(IntStream.range(0, layers.size())
                .mapToObj(i -> layers.get(i).within(blobs.get(i)))
                .toList());
        stateBytes = in.sizeBytes();
        unqueuedBytes = stateBytes;
        checkpoints.startFrom(checkpoint, layers, in.chain());
        observeImage(0, layers.get(in.chain().length() - 1).lengthBytes());
        parts.meter.inherit(replayNs);
    }

    /** Takes the epoch's checkpoint if that is due, and otherwise an interim one if a successor needs it. */
    void takeIfDue(Direction.Standing standing, boolean isCheckpointDue, long calledNs) {

        int epoch = standing.epoch();
        if (isCheckpointDue) {
            checkpoint(standing.checkpointEpoch());
            interims.checkpointed(calledNs);
        } else if (interims.isDue(
                slices.enteredNs(),
                replayNs(),
                parts.links.logBytes() + queueGrowthBytes(),
                slices.steps(),
                parts.hasAwakeObjects())) {
            var _ = takeInterim(epoch);
        }
        interims.offerIfOwed(epoch, slices.enteredNs());
    }

    /**
     * Sends the successor the shard's last image, unless that would be too large, and says whether it has. The image has every
     * task's result, so the successor computes nothing again that anybody may have seen.
     */
    boolean handOver(int epoch) {
        parts.tasks.setMoving(true);
        boolean sent = interims.mayFit(stateBytes, parts.links.logBytes() + queueGrowthBytes()) && takeInterim(epoch);
        parts.tasks.setMoving(false);
        return sent;
    }

    void sealIfReady() {
        if (checkpoints.canSeal()) {
            pinner.pinOwnInFlight(parts.links.checkpointed());
            checkpoints.seal();
        }
    }

    /** Ends the open epoch, which was abandoned unless it is the one that is committed in the {@code next} standing. */
    void endEpoch(Direction.Standing next) {
        boolean partial = checkpoints.isCarried();
        if (checkpoints.close(next.committed())) {
            if (next.replaysAgreed()) {
                parts.futures.expireSightings(parts.population::isYetToMake);
            }
            shardImage.commit(next.committed(), partial);
            parts.meter.commit();
            inflow.commit();
            interims.committed(slices.enteredNs());
        }
    }

    void countPacketFrom(int node) {
        packetsReceived += node == parts.links.nodeOf(parts.index) ? 0 : 1;
    }

    void reviewMoveStall() {
        moveStallNs = interims.moveStallNs(replayNs(), stateBytes, parts.links.logBytes() + queueGrowthBytes());
    }

    /** Estimates for how long a move would stop the shard. Any thread may call it. */
    long moveStallNs() {
        return moveStallNs;
    }

    long stateBytes() {
        return stateBytes;
    }

    long unqueuedBytes() {
        return unqueuedBytes;
    }

    long exposureNs() {
        return replayNs() - interims.sparedReplayNs();
    }

    boolean sendsLittle() {
        return inflow.everBytes() > LEAST_TAKEN_PER_SENT * parts.links.sentBytes();
    }

    /** Much of a sink's image is its queues, so an interim that was too large at their peak may well pay at their trough. */
    private long queueGrowthBytes() {
        return sendsLittle() ? parts.channelTable.queuedBytes() - imagedQueueBytes : 0;
    }

    private void observeImage(long tookNs, long bytes) {
        interims.observe(tookNs, bytes);

        imagedQueueBytes = Math.min(bytes, parts.channelTable.queuedBytes());
    }

    private void checkpoint(int epoch) {
        long startNs = slices.beginSnapshot();
        parts.futures.sightings().checkpoint();
        pinner.withdraw();
        parts.assembler.flush();
        parts.links.flush();
        parts.subscriptions.checkpoint(parts.futures);

        var deferred = new DeferredValues();
        ShardImage.Snapshot snapshot = shardImage.write(checkpoints.foundation(epoch), deferred);
        Image image = snapshot.image();
        pinner.pin(epoch, snapshot.valuesInUse());
        parts.assembler.flush();
        if (!deferred.isEmpty()) {
            parts.links.confirmMentionsBeforeSeal(epoch, deferred::bytesOf);
        }
        parts.links.checkpoint(epoch);
        parts.links.flush();
        parts.collector.checkpoint(parts.population::isAlive);
        parts.population.checkpoint();
        inflow.checkpoint();

        int busy = parts.population.awake()
                + parts.population.deferred()
                + parts.tasks.size()
                + parts.results.beingSaved();
        List<FutureName> lacked = parts.futures.lacked();
        // Only a run that has lost a node finds a deadlock by a single epoch.
        UnfilledFutures unfilled = busy == 0 && replays.hasAnyRestarted() && lacked.size() <= UnfilledFutures.MOST_NAMES
                ? new UnfilledFutures(awaited(lacked), awaited(parts.futures.unfilled(UnfilledFutures.MOST_NAMES)))
                : UnfilledFutures.NONE;
        var census = new TerminationCounts(
                slices.activity(),
                busy,
                parts.population.held(),
                parts.sends.imbalance() + parts.channelTable.imbalance(),
                parts.results.published(),
                parts.results.withholding(),
                replays.hasAgreed() ? 0 : 1,
                busy + lacked.size() - unfilled.lacked().size());
        long endNs = slices.endSnapshot();
        Report.Usage usage = parts.meter.checkpoint(
                endNs, endNs - startNs, image.heapBytes(), image.waitingBytes(), remotePackets());
        stateBytes = image.heapBytes();
        // What waits may be tasks too, and an image puts a queue at about twice its size.
        unqueuedBytes = image.heapBytes() - Math.min(image.waitingBytes(), 2 * parts.channelTable.queuedBytes());
        observeImage(endNs - startNs, image.newBytes());
        checkpoints.taken(
                new Checkpoints.Taken(epoch, image, deferred, census, unfilled, usage),
                parts.channelTable.queuedBytes());
    }

    private static List<WaitForEdge.Value> awaited(List<FutureName> names) {
        return names.stream()
                .map(name -> new WaitForEdge.Value(name.caller(), name.number()))
                .toList();
    }

    /** It needs no pins: homes forget nothing until the next commit, and then it is no longer used. */
    private boolean takeInterim(int epoch) {
        long startNs = slices.beginSnapshot();
        parts.assembler.flush();
        parts.links.flush();
        Image image = shardImage.write(interims.foundation(epoch), null).image();
        long snapshotNs = slices.endSnapshot() - startNs;
        observeImage(snapshotNs, image.newBytes());
        long bytes = interims.send(image, parts.links.logs(), epoch, slices.enteredNs(), replayNs(), slices.steps());
        parts.driver.offered(bytes, snapshotNs);
        return bytes > 0;
    }

    private long replayNs() {
        return parts.meter.exposureNs(remotePackets());
    }

    private long remotePackets() {
        return packetsReceived + parts.links.remoteBatches();
    }
}
