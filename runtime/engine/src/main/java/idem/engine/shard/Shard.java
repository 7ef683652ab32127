package idem.engine.shard;

import idem.engine.channels.BatchReceiver;
import idem.engine.channels.Channel;
import idem.engine.channels.DivergenceException;
import idem.engine.channels.FusedShards;
import idem.engine.channels.Surges;
import idem.engine.checkpoint.Layer;
import idem.engine.futures.FutureName;
import idem.engine.futures.ValueBatch;
import idem.engine.insight.CoreActivity;
import idem.engine.insight.ObjectSummary;
import idem.engine.links.Header;
import idem.engine.placement.ShardLoad;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.ports.Transit;
import idem.engine.protocol.DeadlockProbe;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.replay.Sample;
import idem.engine.run.ExecutionState;
import idem.engine.run.Progress;
import idem.engine.run.RunState;
import idem.engine.scheduling.Demand;
import idem.engine.scheduling.Work;
import idem.engine.serving.FormerTurns;
import idem.engine.serving.ObjectInspector;
import idem.engine.serving.ObjectSampler;
import idem.engine.serving.OutcomeReporter;
import idem.engine.serving.TurnLog;
import idem.engine.tasks.TaskLoan;
import idem.engine.tasks.TaskQueue;
import idem.engine.trace.Arrival;
import idem.engine.wire.PacketKind;
import idem.engine.wire.WordCursor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of one shard, as a state machine. Its driver calls {@link #enter}, then any of the methods that take
 * events, then {@link #checkpointIfDue}, {@link #run} and {@link #leave}, all on one thread. Before it leaves, it may take
 * turns with other shards: {@link #pack}, {@link #send}, {@link #stepAside}, and later {@link #runTurn}.
 */
public final class Shard {
    private final ShardParts parts;
    private final Slices slices;
    private final Pinner pinner;
    private final ReplayCheck replays;
    private final Checkpointer checkpointer;
    private final QueueCycle queueCycle;
    private Direction.Standing standing;
    private long calledNs;

    /** Makes an empty shard, which must then be given a state by {@link #start} or {@link #restore}. */
    public Shard(int index, RunView runView, ShardEnvironment world, Surges surges, Driver driver) {
        standing = runView.standing();
        parts = new ShardParts(index, runView, world, surges, driver);
        slices = new Slices(parts);
        pinner = new Pinner(parts);
        replays = new ReplayCheck(parts, runView.owners());
        checkpointer = new Checkpointer(parts, slices, pinner, replays);
        queueCycle = new QueueCycle(world.tuning().largeBatchBytes());
        // Its host may have missed the view of the epoch in which it got this owner.
        carryCheckpointInto(standing);
    }

    public void start(byte[] initialImage) {
        checkpointer.start(initialImage);
        begin();
    }

    /**
     * Takes the content of the blob of each of {@code layers}, which are the committed {@code checkpoint}'s or an interim's.
     *
     * @param replayNs the work between the two
     */
    public void restore(List<Layer> checkpoint, List<Layer> layers, List<byte[]> blobs, long replayNs) {
        checkpointer.restore(checkpoint, layers, blobs, replayNs);
        begin();
        replays.restored();
    }

    public void enter() {
        slices.enter();
    }

    /** Takes a packet from another shard, or a node's subscription. One from this node may be only a header, with the {@code rest} in its log. */
    public void receive(int fromNode, byte[] packet, @Nullable SharedBytes rest, Transit transit, long arrivedNs) {
        checkpointer.countPacketFrom(fromNode);
        if (PacketKind.of(packet) == PacketKind.SUBSCRIPTION) {
            for (WordCursor in = new WordCursor(packet).seek(2); in.hasMore(); ) {
                parts.subscriptions.subscribe(fromNode, FutureName.read(in), parts.futures);
            }
            return;
        }
        SharedBytes body = rest != null ? rest : SharedBytes.of(packet, Header.BATCH_BYTES);
        if (parts.links.receive(packet, body.length())) {
            checkpointer.inflow.count(body.length(), fromNode != parts.links.nodeOf(parts.index));
            parts.tracer.expect(transit);
            try {
                parts.batchReceiver.apply(fromNode, packet, body, arrivedNs, slices.enteredNs());
            } catch (DivergenceException e) {
                throw fail(e);
            }
        }
        body.release();
    }

    public void receive(ValueBatch valueBatch, long arrivedNs) {
        parts.tracer.takeIn(Arrival.ofValueBatch(valueBatch.chain(), arrivedNs));
        parts.subscriptions.receive(
                valueBatch,
                valueBatch.origin().isFencedOffBy(replays.owners()),
                parts.links.checkpointed(),
                parts.futures);
        parts.tracer.tookIn();
    }

    public void see(RunView runView) {
        Direction.Standing next = runView.standing();
        if (next.epoch() != standing.epoch()) {
            if (next.checkpointEpoch() != standing.checkpointEpoch()) {
                checkpointer.endEpoch(next);
            }
            parts.links.follow(runView.owners());
            if (next.committed() != standing.committed()) {
                parts.sends.allowSlack(next.slackWords());
                parts.stalls.commit();
            }
            replays.follow(runView.owners(), next.agreedEpoch());
            carryCheckpointInto(next);
        }
        calledNs = standing.checkpointWanted() && next.checkpointEpoch() == standing.checkpointEpoch()
                ? calledNs
                : slices.enteredNs();
        standing = next;
    }

    /** Hears that every pin of {@code epoch} has reached its home. */
    public void pinsArrived(int epoch) {
        checkpointer.checkpoints.storeDeferred(epoch, name -> parts.subscriptions.isPinned(name, epoch));
    }

    public void pursue(DeadlockProbe probe) {
        parts.stalls.pursue(probe);
    }

    public void saved(String lastResult) {
        parts.results.saved(lastResult);
    }

    public void withhold(Direction.Withheld answer) {
        parts.results.withhold(answer);
    }

    public void offerAgain() {
        parts.results.offerAgain();
    }

    /** Says how far replays have agreed with what this shard has had. Any thread may call it. */
    public ReplayAgreement agreement() {
        return replays.agreement();
    }

    /** As {@link #agreement}, for a shard that has had nothing from an incarnation that was over by {@code epoch}. */
    public ReplayAgreement agreementAsBystander(int epoch) {
        return replays.agreementAsBystander(epoch);
    }

    /**
     * Returns an epoch such that nothing needs comparing again for the sake of the incarnations that were over by then. Their successors
     * have sent the same words, and the values that they brought are in committed checkpoints. Any thread may call it.
     */
    public int settledEpoch() {
        return replays.settledEpoch();
    }

    /** Lists the shards whose words or values it would doubt, if they started again. */
    public BitSet sources() {
        return replays.sources();
    }

    public void kept(List<BlobRef> chunks) {
        parts.results.kept(chunks);
    }

    public void storeAgain(List<BlobRef> blobs) {
        parts.results.storeAgain(blobs);
    }

    /** Has {@code node} keep what it needs to take this shard over, either soon or if this one is lost. */
    public void nameSuccessor(int node, boolean moving) {
        checkpointer.interims.name(node, moving);
    }

    /**
     * Stops the shard for good, and sends all that it has done to its successor. It does nothing while that is not ready, while
     * a checkpoint is called for, whose commit would outdate the image, or while it owes a witness what no image holds.
     */
    public void handOver(int successor) {
        if (standing.checkpointWanted()
                || standing.checkpointEpoch() != standing.epoch()
                || replays.owesWitnesses()
                || !checkpointer.interims.isReadyFor(successor)) {
            return;
        }
        if (checkpointer.handOver(standing.epoch())) {
            throw new ShardCancellation();
        }
        parts.world
                .network()
                .toCoordinator(
                        new Report.Handover(parts.index, parts.incarnation, Report.Handover.Step.TOO_LARGE).toPacket());
    }

    /** Hears that the successor has all of an offer. */
    public void prefetched(int offer) {
        checkpointer.interims.confirm(offer);
    }

    public boolean wantsSuccessor() {
        return checkpointer.interims.wantsSuccessor();
    }

    /** Sends {@code node} about {@code ns} of its tasks, as {@link TaskQueue#lend} chooses them. */
    public void lend(int node, long ns, long keptNs, long overdueNs) {
        parts.tasks
                .lend(parts.index, ns, keptNs, overdueNs)
                .forEach(loan -> parts.world.network().toHostLingering(node, loan.toPacket(), TaskLoan.LINGER_NS));
    }

    /** Returns its tasks, for its driver to share among the node's workers between slices. */
    public TaskQueue tasks() {
        return parts.tasks;
    }

    public ShardEnvironment environment() {
        return parts.world;
    }

    public void takeBack(TaskLoan.Back loan) {
        parts.tasks.takeBack(loan);
    }

    public long lendableNs() {
        return parts.tasks.offeredNs();
    }

    public void connectionReset(int node) {
        parts.links.connectionReset(node);
    }

    /** Hears that the coordinator may lack its last report of results. */
    public void doubtReportOfResults() {
        parts.results.doubtReport();
    }

    public void tick() {
        parts.links.tick();
        parts.replayPacer.tick(parts.hasAwakeObjects());
        if (!parts.hasAwakeObjects()) {
            parts.tasks.tickWhileIdle();
        }
        if (hasDeferredObjects()) {
            parts.population.tick(parts.nowNs());
        }
        try {
            parts.sends.arrears().review(parts.population::nextAgeOf);
        } catch (DivergenceException e) {
            throw fail(e);
        }
    }

    /** Says whether there is any point in calling {@link #tick}. */
    public boolean hasTimers() {
        return parts.links.hasTimers()
                || parts.replayPacer.hasTimers()
                || parts.results.hasTimers()
                || parts.tasks.hasTimers()
                || !parts.sends.arrears().isEmpty()
                || hasDeferredObjects();
    }

    public boolean isCheckpointDue() {
        return standing.checkpointWanted()
                && parts.links.checkpointed() < standing.checkpointEpoch()
                && parts.incarnation <= standing.checkpointEpoch();
    }

    /** Says whether a checkpoint that is due would be much smaller a little later. */
    public boolean awaitsShortQueues() {
        return sendsLittle() && queueCycle.isWorthWaiting(calledNs, slices.enteredNs());
    }

    /** Says whether it can run on before its checkpoint, which must hold whatever it sends to those that have taken theirs. */
    private boolean sendsLittle() {
        return checkpointer.sendsLittle();
    }

    public void checkpointIfDue() {
        checkpointer.takeIfDue(standing, isCheckpointDue(), calledNs);
        slices.turnToMessages();
    }

    /** Does a slice of that work, and returns how long it has had the thread. */
    public long run(Work work) {
        return slices.run(work);
    }

    /**
     * Runs objects briefly, in a slice that is shared with other shards, and returns the time. A turn
     * with no events needs no {@link #enter}, and is taken to have begun at {@code startNs}, when the last one ended.
     */
    public long runTurn(boolean entered, long startNs) {
        return slices.runTurn(entered, startNs);
    }

    /** Returns how many slices of objects should pass before it leaves, since that costs a batch for each receiver. */
    public int slicesPerTurn() {
        return parts.links.slicesPerTurn();
    }

    /** Hands those shards what it can directly, and says whether there is anything else to {@link #send}. */
    public boolean pack(FusedShards others) {
        return parts.assembler.pass(others) || parts.subscriptions.hasNews() || parts.links.hasUnflushed();
    }

    public void send() {
        parts.links.endTurn();
        slices.flushSubscriptions();
    }

    /** Lets another shard have the thread until its next turn, and returns the time. */
    public long stepAside() {
        store();
        return stepAside(parts.nowNs());
    }

    /** As {@link #stepAside()}, after a turn that had no events and sent nothing. */
    public long stepAside(long nowNs) {
        return slices.stepAside(nowNs);
    }

    /** Sends all that there is to send, before the shard gives the thread back. */
    public void leave() {
        pinner.withdraw();
        parts.replayPacer.review();
        replays.signIfCompared();
        parts.assembler.flush();
        parts.blocks.releaseEmptyPages();
        send();
        store();
        parts.tasks.endTurn();
        replays.review();
        slices.leave();
        checkpointer.reviewMoveStall();
        queueCycle.observe(queuedBytes(), parts.population.awaiting(), slices.enteredNs());
    }

    /** Gives up the tapes that are being recorded, to free their memory. */
    public void dropTapes() {
        parts.population.dropTapes();
    }

    /** Gives up whatever is being stored. */
    public void dismiss() {
        TurnLog.leave(parts.population);
        parts.population.dismiss();
        parts.results.cancel();
        var _ = checkpointer.checkpoints.close(-1);
    }

    public BatchReceiver batchReceiver() {
        return parts.batchReceiver;
    }

    public int index() {
        return parts.index;
    }

    public Tuning tuning() {
        return parts.world.tuning();
    }

    public int epoch() {
        return standing.epoch();
    }

    public boolean hasAwakeObjects() {
        return parts.hasAwakeObjects();
    }

    /** Says whether any of its objects will go on by a {@link #tick}, if nothing wakes them sooner. */
    public boolean hasDeferredObjects() {
        return parts.population.deferred() > 0;
    }

    public boolean isRunnable() {
        return parts.hasAwakeObjects() || parts.tasks.size() > 0;
    }

    /** Says what it could do with a worker. Tasks go on when objects may not, unless their results add much to the backlog. */
    public Demand demand(boolean objectsMayRun) {
        boolean objects = objectsMayRun && parts.hasAwakeObjects();
        return new Demand(objects, objects ? parts.population.phase() : null, parts.tasks.next());
    }

    /** Hears whether its objects must wait for a commit. */
    public void setLacksRoom(boolean lacksRoom) {
        parts.tasks.setLacksRoom(lacksRoom);
    }

    /** Hears how much more the node's queues may take before replays must keep to their credit. */
    public void setSpareQueueBytes(long bytes) {
        parts.replayPacer.setSpareBytes(bytes);
    }

    /** Says whether its objects must wait for their tasks or for the storing of their results, which needs no commit. */
    public boolean isCrowded() {
        return parts.isCrowded();
    }

    public boolean isEmpty() {
        return parts.population.size() == 0;
    }

    public boolean isIdle() {
        return !isRunnable() && !hasDeferredObjects() && parts.results.beingSaved() == 0;
    }

    /** Returns a count that grows whenever anything happens. */
    public long activity() {
        return slices.activity();
    }

    /** Counts the latest slices that each went wholly on one unfinished method or task, and sent nothing. */
    public long computingSlices() {
        return slices.computingSlices();
    }

    /** Estimates the memory that only a commit, or the saving of results, can free. */
    public long backlogBytes() {
        return parts.links.backlogBytes()
                + parts.subscriptions.backlogBytes()
                + parts.futures.sightings().backlogBytes()
                + parts.population.backlogBytes()
                + parts.results.backlogBytes();
    }

    /** Says how much its senders would send it again if it were lost or moved. Any thread may read it. */
    public Inflow inflow() {
        return checkpointer.inflow;
    }

    /** Guesses the memory of its state, from its latest image. Any thread may call it. */
    public long stateBytes() {
        return checkpointer.stateBytes();
    }

    /** As {@link #stateBytes}, but without what was queued. */
    public long unqueuedBytes() {
        return checkpointer.unqueuedBytes();
    }

    /** Estimates the memory of the requests that wait to be served. */
    public long queuedBytes() {
        return parts.channelTable.queuedBytes() + parts.sends.spooledBytes();
    }

    /** Counts the large layers that are in memory until they have been stored. */
    public long unstoredBytes() {
        return checkpointer.checkpoints.unstoredBytes();
    }

    /** Guesses the {@link #unstoredBytes} of the next checkpoint. */
    public long expectedImageBytes() {
        return checkpointer.checkpoints.expectedBytes(queuedBytes(), sendsLittle());
    }

    /** Estimates how long a replay from the latest checkpoint that another node has would take. */
    public long exposureNs() {
        return checkpointer.exposureNs();
    }

    /** Returns what the shard has done since the last call, or null if that is too recent. The host may call it at any time. */
    public @Nullable ShardLoad takeLoad(long nowNs, long deniedNs) {
        ShardLoad load = parts.gauge.take(nowNs, deniedNs);
        return load == null ? null : load.withMoveStall(checkpointer.moveStallNs());
    }

    public Progress progress() {
        return new Progress(
                parts.population.size(),
                parts.population.requestsServed(),
                parts.tasks.finished(),
                parts.population.steps());
    }

    /** Publishes its objects' tapes once the run has ended. A restored shard must do so unasked, or no other's would be saved. */
    private void publishTapesIfDue() {
        if (standing.ended()) {
            parts.results.publishTapes();
        }
    }

    /** Says whether it has tapes that are yet to be saved. */
    public boolean owesTapes() {
        publishTapesIfDue();
        return parts.world.program().isAudited() && (!standing.ended() || parts.results.unsaved() > 0);
    }

    /** Returns this shard's part of the outcome. It must not be runnable. */
    public Report.Ended findings() {
        return OutcomeReporter.of(parts.index, parts.population, parts.results.unpublished());
    }

    public void offerTo(Sample sample) {
        ObjectSampler.attach(parts.population, sample);
        slices.offerTasksTo(sample);
    }

    public void logTurns(FormerTurns keeper) {
        TurnLog.attach(parts.population, parts.incarnation, parts.world.trace().clock(), keeper);
    }

    public Report.Histories historiesSoFar(Direction.SendHistories asked) {
        return OutcomeReporter.soFar(parts.index, parts.population, asked);
    }

    public ObjectSummary objectSummary(Map<String, Double> coresByObject) {
        return ObjectInspector.of(parts.population, coresByObject);
    }

    /** Says what the shard is doing, if it has a thread. Any thread may call it. */
    public CoreActivity coreActivity() {
        return slices.coreActivity();
    }

    /** Names the object that ran last, which is the likely cause if the shard has failed. */
    public String lastRunning() {
        return slices.lastRunning();
    }

    private void carryCheckpointInto(Direction.Standing next) {
        if (next.checkpointEpoch() < next.epoch()) {
            checkpointer.checkpoints.carryInto(next.epoch());
        }
    }

    /** Gets on with storing results and checkpoints. */
    private void store() {
        publishTapesIfDue();
        parts.results.advance();
        checkpointer.sealIfReady();
    }

    private void begin() {
        parts.sends.allowSlack(standing.slackWords());
        enter();
        parts.meter.start(slices.enteredNs());
        queueCycle.start(slices.enteredNs(), parts.incarnation > ExecutionState.FIRST_INCARNATION);
    }

    private ShardCancellation fail(DivergenceException e) {
        parts.driver.fail(describe(e.channel()) + ": " + e.getMessage() + RunState.EITHER_IS_WRONG, e);
        return new ShardCancellation();
    }

    private String describe(Channel channel) {
        if (channel.isOfMarks()) {
            return "the marks of " + parts.nameOf(channel.sender());
        }
        return (channel.replies() ? "the replies of " : "the requests of ") + parts.nameOf(channel.sender()) + " to "
                + parts.nameOf(channel.receiver());
    }
}
