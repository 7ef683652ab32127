package idem.engine.shard;

import static java.util.function.Predicate.not;

import idem.engine.channels.Arrivals;
import idem.engine.channels.Channel;
import idem.engine.channels.Dispatch;
import idem.engine.channels.DivergenceException;
import idem.engine.channels.FusedShards;
import idem.engine.channels.Post;
import idem.engine.channels.PostImage;
import idem.engine.channels.Sweeper;
import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.LayerBlob;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.DeferredValues;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.futures.Parcel;
import idem.engine.futures.Pin;
import idem.engine.futures.Subscriptions;
import idem.engine.insight.Glance;
import idem.engine.insight.Occupation;
import idem.engine.links.Header;
import idem.engine.links.Links;
import idem.engine.placement.ShardLoad;
import idem.engine.plan.LoadedProgram;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.protocol.Agreement;
import idem.engine.protocol.Census;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Inquiry;
import idem.engine.protocol.Report;
import idem.engine.run.Course;
import idem.engine.run.Owner;
import idem.engine.run.Progress;
import idem.engine.scheduling.Demand;
import idem.engine.scheduling.Work;
import idem.engine.serving.Findings;
import idem.engine.serving.Glances;
import idem.engine.serving.InitialState;
import idem.engine.serving.Population;
import idem.engine.serving.PopulationImage;
import idem.engine.serving.Server;
import idem.engine.serving.Services;
import idem.engine.serving.StallFinder;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageChain;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Paging;
import idem.engine.tasks.TaskImage;
import idem.engine.tasks.TaskLoan;
import idem.engine.tasks.TaskQueue;
import idem.engine.tasks.TaskRunner;
import idem.engine.trace.Arrival;
import idem.engine.trace.Traced;
import idem.engine.trace.Tracer;
import idem.engine.trace.WaitKind;
import idem.engine.wire.PacketKind;
import idem.engine.wire.WordCursor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of one shard, as a state machine. Its driver calls {@link #enter}, then any of the methods that take
 * events, then {@link #checkpointIfDue}, {@link #run} and {@link #leave}, all on one thread. Before it leaves, it may take
 * turns with other shards: {@link #pack}, {@link #send}, {@link #stepAside}, and later {@link #runTurn}.
 */
public final class Shard {
    /** The share of a slice that others may cut off. With all of it, a shard might get nothing done. */
    private static final double MOST_GIVEN_UP = 0.95;

    private static final int LONG_METHOD_SLICES = 64;

    private final int index;
    private final Surroundings world;
    private final Driver driver;
    private final Paging paging;
    private final Tracer tracer;
    private final Links links;
    private final Subscriptions subscriptions;
    private final FutureTable futures;
    private final Dispatch dispatch;
    private final Post post;
    private final Arrivals arrivals;
    private final Sweeper sweeper;
    private final Population population;
    private final Results results;
    private final Services services;
    private final Server server;
    private final StallFinder stalls;
    private final TaskQueue tasks;
    private final TaskRunner taskRunner;
    private final Checkpoints checkpoints;
    private final Interims interims;
    private final Meter meter = new Meter();
    private final LoadGauge gauge;

    private volatile Occupation.Stage stage = Occupation.Stage.MESSAGES;
    private volatile long moveStallNs;
    private volatile long stateBytes;
    private volatile Agreement agreement = Agreement.NONE;
    private Direction.Standing standing;
    private List<Owner> owners;
    private int ownersEpoch;
    private boolean inTasks;
    private long enteredNs;
    /** In all, the time that went on what had come, before a slice or without one. */
    private long receivingNs;
    /** Whether it has had a slice since it last gave the thread back. */
    private boolean sliced;

    private long sliceEndNs;
    private long packetsReceived;
    private long computingSlices;
    private long lendableTaskNs;

    private record Snapshot(Image image, Set<FutureName> valuesInUse) {}

    /** Makes an empty shard, which must then be given a state by {@link #start} or {@link #restore}. */
    public Shard(int index, Outlook outlook, Surroundings world, Driver driver) {
        this.index = index;
        this.world = world;
        this.driver = driver;
        // The image of a state that has filled the heap would keep the node collecting garbage until it restarted.
        paging = world.tuning().paging().polling(this::leaveIfDismissed);
        LoadedProgram program = world.program();
        standing = outlook.standing();
        owners = outlook.owners();
        ownersEpoch = Owner.latestIncarnation(owners);
        tracer = new Tracer(world.trace(), program, driver.birth(), this::latestObject);
        links = new Links(
                index,
                outlook.owners(),
                standing.committed(),
                world.conveyor(),
                world.pages(),
                world.trace().clock(),
                world.nanoClock());
        int incarnation = owners.get(index).incarnation();
        subscriptions = new Subscriptions(
                new Parcel.Origin(index, incarnation), world.relay(), tracer, world.nanoClock(), driver::isDismissed);
        futures = new FutureTable(
                program.values(), world.sharedParts(), id -> program.shardOf(id) == index, subscriptions, this::await);
        dispatch = new Dispatch(index, links, tracer);
        gauge = new LoadGauge(index, links::takeTraffic, world.nanoClock().getAsLong());
        post = new Post(
                index, program::shardOf, futures, dispatch, world.tuning().queueBytes(), world.nanoClock());
        arrivals = new Arrivals(post, dispatch, subscriptions, links, tracer);
        sweeper = new Sweeper(post, links);
        population = new Population(
                program, post, sweeper, futures, tracer, world.tuning().queueBytes());
        post.tell(population);
        results = new Results(index, incarnation, world, driver, tracer);
        tasks = new TaskQueue(
                futures,
                population::taskThrew,
                world.tuning().queueBytes(),
                world.tuning().sliceNs());
        taskRunner = world.newTaskRunner(tasks, this::isSliceOver);
        services = new Services(population, tasks, results::add);
        server = new Server(
                population, services, this::isSliceOver, world.tuning().roundTrips());
        stalls = new StallFinder(index, population, this::passOn);
        checkpoints = new Checkpoints(index, world, driver, links);
        interims = new Interims(index, incarnation, world, checkpoints);
    }

    public void start(byte[] initialImage) {
        var in = new ImageReader(world.program().statics(), List.of(initialImage));
        InitialState.read(population, services, index == 0, in);
        stateBytes = in.sizeBytes();
        checkpoints.startFromInitial(initialImage.length, in.chain());
        begin();
    }

    /**
     * Takes the content of the blob of each of {@code layers}, which are the committed {@code checkpoint}'s or an interim's.
     *
     * @param replayNs the work between the two
     */
    public void restore(List<Layer> checkpoint, List<Layer> layers, List<byte[]> blobs, long replayNs) {
        List<byte[]> contents = IntStream.range(0, layers.size())
                .mapToObj(i -> layers.get(i).within(blobs.get(i)))
                .toList();
        List<byte[]> stored =
                contents.stream().filter(not(DeferredValues::isLayer)).toList();
        var in = new ImageReader(world.program().statics(), LayerBlob.images(stored), paging);
        LayerBlob.resend(stored.getLast(), links);
        PostImage.read(post, links, in);
        PopulationImage.read(population, services, in);
        TaskImage.read(tasks, world.program(), in);
        futures.restore(in);
        contents.stream().filter(DeferredValues::isLayer).forEach(layer -> DeferredValues.restore(layer, futures));
        results.read(in, services);
        links.resume(in.readLongs());
        stateBytes = in.sizeBytes();
        checkpoints.startFrom(checkpoint, layers, in.chain());
        interims.observe(0, layers.get(in.chain().length() - 1).lengthBytes());
        meter.inherit(replayNs);
        begin();
        // Any other shard may have gone back with it.
        doubt(this::hasEverRestarted);
    }

    public void enter() {
        enteredNs = world.nanoClock().getAsLong();
        tracer.begin(WaitKind.MESSAGES, enteredNs);
        post.enterThread();
    }

    /** Takes a packet from another shard, or a node's subscription. One from this node may be only a header, with the {@code rest} in its log. */
    public void receive(int fromNode, byte[] packet, @Nullable SharedBytes rest, long arrivedNs) {
        packetsReceived += fromNode == links.nodeOf(index) ? 0 : 1;
        if (PacketKind.of(packet) == PacketKind.SUBSCRIPTION) {
            for (WordCursor in = new WordCursor(packet).seek(2); in.hasMore(); ) {
                subscriptions.subscribe(fromNode, FutureName.read(in), futures);
            }
            return;
        }
        SharedBytes body = rest != null ? rest : SharedBytes.of(packet, Header.BATCH_BYTES);
        if (links.receive(packet, body.length())) {
            try {
                arrivals.apply(fromNode, packet, body, arrivedNs, enteredNs);
            } catch (DivergenceException e) {
                driver.fail(
                        describe(e.channel()) + ": " + e.getMessage()
                                + "; the program or a machine is not deterministic, and nothing more will be published",
                        e);
                throw new Dismissal();
            }
        }
        body.release();
    }

    public void receive(Parcel parcel, long arrivedNs) {
        tracer.takeIn(Arrival.ofParcel(parcel.chain(), arrivedNs));
        subscriptions.receive(parcel, parcel.origin().isFencedOffBy(owners), links.checkpointed(), futures);
        tracer.tookIn();
    }

    public void see(Outlook outlook) {
        Direction.Standing next = outlook.standing();
        if (next.epoch() != standing.epoch()) {
            if (checkpoints.close(next.committed())) {
                links.commit();
                subscriptions.commit(next.committed(), futures);
                futures.commitSightings(population::isYetToMake);
                sweeper.commit(population::isAlive);
                post.commit();
                population.commit();
                tasks.commit();
                meter.commit();
                interims.committed(enteredNs);
            }
            links.follow(outlook.owners());
            if (next.committed() != standing.committed()) {
                post.allowSlack(next.slackWords());
                stalls.commit();
            }
            if (!outlook.owners().equals(owners)) {
                List<Owner> before = owners;
                owners = outlook.owners();
                ownersEpoch = Owner.latestIncarnation(owners);
                doubt(shard -> !owners.get(shard).equals(before.get(shard)));
            }
        }
        standing = next;
    }

    /** Hears that every pin of {@code epoch} has reached its home. */
    public void pinsArrived(int epoch) {
        checkpoints.storeDeferred(epoch, name -> subscriptions.isPinned(name, epoch));
    }

    public void pursue(Inquiry inquiry) {
        stalls.pursue(inquiry);
    }

    public void saved(String lastResult) {
        results.saved(lastResult);
    }

    public void withhold(Direction.Withheld answer) {
        results.withhold(answer);
    }

    public void offerAgain() {
        results.offerAgain();
    }

    /** Says how far replays have agreed with what this shard has had. Any thread may call it. */
    public Agreement agreement() {
        Agreement latest = agreement;
        return latest.valuesAwaited() == futures.sightings().everExpected() ? latest : Agreement.NONE;
    }

    /** As {@link #agreement}, for a shard that has had nothing from an incarnation that was over by {@code epoch}. */
    public Agreement agreementAsBystander(int epoch) {
        return futures.sightings().everExpected() == 0 ? new Agreement(epoch, results.savedCount(), 0) : Agreement.NONE;
    }

    /** Lists the shards whose words or values it would doubt, if they started again. */
    public BitSet sources() {
        BitSet sources = futures.sightings().homes(world.program()::shardOf);
        sources.or(post.senders());
        return sources;
    }

    public void storeAgain(List<BlobRef> blobs) {
        results.storeAgain(blobs);
    }

    /** Has {@code node} keep what it needs to take this shard over, either soon or if this one is lost. */
    public void nameSuccessor(int node, boolean moving) {
        interims.name(node, moving);
    }

    /** Hears that the successor has all of an offer. */
    public void prefetched(int offer) {
        interims.confirm(offer);
    }

    public boolean wantsSuccessor() {
        return interims.wantsSuccessor();
    }

    /** Sends {@code node} about {@code ns} of its tasks, as {@link TaskQueue#lend} chooses them. */
    public void lend(int node, long ns, long keptNs) {
        tasks.lend(index, ns, keptNs).forEach(loan -> world.network().toHost(node, loan.toPacket()));
    }

    public void takeBack(TaskLoan.Back loan) {
        tasks.takeBack(loan);
    }

    public long lendableNs() {
        return tasks.lendableNs();
    }

    public void connectionReset(int node) {
        links.connectionReset(node);
    }

    public void tick() {
        links.tick();
    }

    /** Says whether there is any point in calling {@link #tick}. */
    public boolean hasTimers() {
        return links.hasTimers() || results.unsaved() > 0;
    }

    public boolean isCheckpointDue() {
        return standing.checkpointWanted() && links.checkpointed() < standing.epoch();
    }

    public void checkpointIfDue() {
        if (isCheckpointDue()) {
            stage = Occupation.Stage.CHECKPOINT;
            checkpoint(standing.epoch());
        } else if (interims.isDue(enteredNs, replayNs(), links.logBytes(), server.steps(), hasAwakeObjects())) {
            stage = Occupation.Stage.CHECKPOINT;
            takeInterim();
        }
        interims.offerIfOwed(standing.epoch(), enteredNs);
        turnToMessages();
    }

    /** Does a slice of that work, and returns how long it has had the thread. */
    public long run(Work work) {
        if (work == Work.TASKS && tasks.size() > 0 && !tasks.isHeldBack()) {
            beginSlice(work);
            int tasksBefore = tasks.size();
            taskRunner.runSlice();
            long ranNs = world.nanoClock().getAsLong() - enteredNs;
            lendableTaskNs += tasks.canLend() ? ranNs : 0;
            if (!tasks.hasAwaited()) {
                meter.ranAhead(ranNs);
            }
            computingSlices = tasks.size() == tasksBefore && !hasAwakeObjects() ? computingSlices + 1 : 0;
        } else if (work == Work.OBJECTS && hasAwakeObjects()) {
            beginSlice(work);
            long stepsBefore = server.steps();
            server.runSlice(world.tuning().pollQuantum());
            boolean onlyComputed = server.steps() == stepsBefore + 1 && hasAwakeObjects() && dispatch.isEmpty();
            computingSlices = onlyComputed ? computingSlices + 1 : 0;
        }
        turnToMessages();
        return tracer.lookedNs() - enteredNs;
    }

    /**
     * Runs objects briefly, in a slice that is shared with other shards, and returns the time. A turn
     * with no events needs no {@link #enter}, and is taken to have begun at {@code startNs}, when the last one ended.
     */
    public long runTurn(boolean entered, long startNs) {
        enteredNs = entered ? enteredNs : startNs;
        beginSlice(
                Work.OBJECTS,
                entered ? world.nanoClock().getAsLong() : startNs,
                world.tuning().longTurnNs());
        server.runSlice(world.tuning().pollQuantum());
        computingSlices = 0;
        long nowNs = world.nanoClock().getAsLong();
        stage = Occupation.Stage.MESSAGES;
        tracer.begin(WaitKind.MESSAGES, nowNs);
        return nowNs;
    }

    /** Hands those shards what it can directly, and says whether there is anything else to {@link #send}. */
    public boolean pack(FusedShards others) {
        return dispatch.pass(others) || subscriptions.hasNews() || links.hasUnflushed();
    }

    public void send() {
        links.endTurn();
        flushSubscriptions();
    }

    /** Lets another shard have the thread until its next turn, and returns the time. */
    public long stepAside() {
        store();
        return stepAside(world.nanoClock().getAsLong());
    }

    /** As {@link #stepAside()}, after a turn that had no events and sent nothing. */
    public long stepAside(long nowNs) {
        var _ = meter.spent(nowNs - enteredNs);
        tracer.begin(WaitKind.TURNS, nowNs);
        return nowNs;
    }

    /** Sends all that there is to send, before the shard gives the thread back. */
    public void leave() {
        withdrawPins();
        dispatch.flush();
        links.endTurn();
        flushSubscriptions();
        store();
        tasks.press();
        if (ownersEpoch != Course.FIRST_INCARNATION) {
            reviewAgreement();
        }
        long leftNs = world.nanoClock().getAsLong();
        receivingNs += sliced ? 0 : leftNs - enteredNs;
        sliced = false;
        gauge.update(
                leftNs,
                new LoadGauge.Totals(meter.spent(leftNs - enteredNs), receivingNs, server.steps(), lendableTaskNs));
        moveStallNs = interims.moveStallNs(replayNs(), links.logBytes());
        tracer.begin(nextWait(), leftNs);
    }

    /** Gives up whatever is being stored. */
    public void dismiss() {
        results.cancel();

        var _ = checkpoints.close(-1);
    }

    public Arrivals arrivals() {
        return arrivals;
    }

    public int index() {
        return index;
    }

    public Tuning tuning() {
        return world.tuning();
    }

    public int epoch() {
        return standing.epoch();
    }

    public boolean isRunnable() {
        return hasAwakeObjects() || tasks.size() > 0;
    }

    /** Says what it could do with a worker. Tasks go on when objects may not, unless their results add much to the backlog. */
    public Demand demand(boolean objectsMayRun) {
        boolean objects = objectsMayRun && hasAwakeObjects();
        return new Demand(objects, objects ? population.phase() : null, tasks.next());
    }

    /** Hears whether its objects must wait for a commit. */
    public void setLacksRoom(boolean lacksRoom) {
        tasks.setLacksRoom(lacksRoom);
    }

    /** Says whether its objects must wait for some of their tasks to finish, which needs nothing else. */
    public boolean hasTooManyTasks() {
        return tasks.isCrowded();
    }

    public boolean isEmpty() {
        return population.size() == 0;
    }

    public boolean isIdle() {
        return !isRunnable() && results.beingSaved() == 0;
    }

    /** Returns a count that grows whenever anything happens. */
    public long activity() {
        return server.steps() + taskRunner.steps() + arrivals.segments() + subscriptions.activity();
    }

    /** Counts the latest slices that each went wholly on one unfinished method or task, and sent nothing. */
    public long computingSlices() {
        return computingSlices;
    }

    /** Estimates the memory that only a commit, or the saving of results, can free. */
    public long backlogBytes() {
        return links.backlogBytes()
                + subscriptions.backlogBytes()
                + futures.sightings().backlogBytes()
                + population.backlogBytes()
                + results.backlogBytes();
    }

    /** Guesses the memory of its state, from its latest image. Any thread may call it. */
    public long stateBytes() {
        return stateBytes;
    }

    /** Estimates the memory of the requests that wait to be served. */
    public long queuedBytes() {
        return post.queuedBytes();
    }

    /** Counts the large layers that are in memory until they have been stored. */
    public long unstoredBytes() {
        return checkpoints.unstoredBytes();
    }

    /** Guesses the {@link #unstoredBytes} of the next checkpoint. */
    public long expectedImageBytes() {
        return checkpoints.expectedBytes(queuedBytes());
    }

    /** Estimates how long a replay from the latest checkpoint that another node has would take. */
    public long exposureNs() {
        return replayNs() - interims.sparedReplayNs();
    }

    /** Returns what the shard has done since the last call, or null if that is too recent. The host may call it at any time. */
    public @Nullable ShardLoad takeLoad(long nowNs, long deniedNs) {
        ShardLoad load = gauge.take(nowNs, deniedNs);
        return load == null ? null : load.withMoveStall(moveStallNs);
    }

    public Progress progress() {
        return new Progress(population.size(), population.requestsServed(), tasks.finished());
    }

    /** Returns this shard's part of the outcome. It must not be runnable. */
    public Report.Ended findings() {
        return Findings.of(index, population);
    }

    public Glance glance(Map<String, Double> coresByObject) {
        return Glances.of(population, coresByObject);
    }

    /** Says what the shard is doing, if it has a thread. Any thread may call it. */
    public Occupation occupation() {
        Occupation.Stage now = stage;
        if (now != Occupation.Stage.OBJECTS) {
            return new Occupation(now, "", "");
        }
        return inTasks ? new Occupation(now, lastRunning(), "(tasks)") : Glances.running(services);
    }

    /** Names the object that ran last, which is the likely cause if the shard has failed. */
    public String lastRunning() {
        return inTasks ? nameOf(taskRunner.latestCaller()) : services.lastRunning();
    }

    private void begin() {
        post.allowSlack(standing.slackWords());
        enter();
        meter.start(enteredNs);
    }

    public boolean hasAwakeObjects() {
        return population.awake() > 0;
    }

    /** Gets on with storing results and checkpoints. */
    private void store() {
        results.advance();
        if (checkpoints.canSeal()) {
            pinOwnInFlight(links.checkpointed());
            checkpoints.seal();
        }
    }

    private void turnToMessages() {
        if (stage != Occupation.Stage.MESSAGES) {
            stage = Occupation.Stage.MESSAGES;
            tracer.begin(WaitKind.MESSAGES);
        }
    }

    /** Subscriptions need the time only roughly, so a long method's slices are spared two readings of the clock in six. */
    private void flushSubscriptions() {
        boolean inLongMethod = !inTasks && computingSlices >= LONG_METHOD_SLICES;
        subscriptions.flush(
                links.checkpointed(),
                inLongMethod ? enteredNs : world.nanoClock().getAsLong());
    }

    private void beginSlice(Work work) {
        // Whole nodes may be waiting for a value that has just come, so it doesn't wait for the slice.
        flushSubscriptions();
        links.flush();
        beginSlice(work, world.nanoClock().getAsLong(), world.tuning().sliceNs());
    }

    private void beginSlice(Work work, long nowNs, long lengthNs) {
        receivingNs += nowNs - enteredNs;
        sliced = true;
        sliceEndNs = nowNs + lengthNs;
        inTasks = work == Work.TASKS;
        tracer.begin(inTasks ? WaitKind.TASKS : WaitKind.RUNNING, nowNs);
        stage = Occupation.Stage.OBJECTS;
    }

    /** An object that has nothing to do is most often woken by an arrival, and then its wait counts for nothing. */
    private WaitKind nextWait() {
        if (hasAwakeObjects() && driver.isPaused()) {
            return WaitKind.MEMORY;
        }
        return hasAwakeObjects() || tasks.hasAwaited() ? WaitKind.CORE : WaitKind.FUTURE;
    }

    private @Nullable Traced latestObject() {
        return services.traced();
    }

    private void checkpoint(int epoch) {
        long startNs = world.nanoClock().getAsLong();
        tracer.begin(WaitKind.CHECKPOINT, startNs);
        futures.sightings().checkpoint();
        withdrawPins();
        dispatch.flush();
        links.flush();
        subscriptions.checkpoint(futures);

        var deferred = new DeferredValues();
        Snapshot snapshot = snapshot(checkpoints.foundation(epoch), deferred);
        Image image = snapshot.image();
        pin(epoch, snapshot.valuesInUse());
        dispatch.flush();
        links.checkpoint(epoch);
        links.flush();
        sweeper.checkpoint(population::isAlive);
        population.checkpoint();

        var census = new Census(
                activity(),
                population.awake() + tasks.size() + results.beingSaved(),
                population.held(),
                post.imbalance(),
                results.published(),
                results.withholding(),
                hasAgreed() ? 0 : 1);
        long endNs = world.nanoClock().getAsLong();
        Report.Usage usage =
                meter.checkpoint(endNs, endNs - startNs, image.heapBytes(), image.waitingBytes(), remotePackets());
        stateBytes = image.heapBytes();
        enteredNs = endNs;
        interims.observe(endNs - startNs, image.newBytes());
        interims.checkpointed(endNs);
        checkpoints.taken(new Checkpoints.Taken(epoch, image, deferred, census, usage));
    }

    /** It needs no pins: homes forget nothing until the next commit, and then it is no longer used. */
    private void takeInterim() {
        long startNs = world.nanoClock().getAsLong();
        tracer.begin(WaitKind.CHECKPOINT, startNs);
        dispatch.flush();
        links.flush();
        Image image = snapshot(interims.foundation(standing.epoch()), null).image();
        long snapshotNs = world.nanoClock().getAsLong() - startNs;
        enteredNs = startNs + snapshotNs;
        interims.observe(snapshotNs, image.newBytes());
        long bytes = interims.send(image, links.logs(), standing.epoch(), enteredNs, replayNs(), server.steps());
        driver.offered(bytes, snapshotNs);
    }

    private Snapshot snapshot(ImageChain foundation, @Nullable DeferredValues deferred) {
        var out = new ImageWriter(world.program().statics(), foundation, paging);
        var held = CellWriter.forCheckpointOf(futures);
        PostImage.write(post, held, out);
        PopulationImage.write(population, services, held, out);
        TaskImage.write(tasks, held.producers(), out);
        Set<FutureName> valuesInUse = futures.save(out, held, deferred);
        results.write(out);
        out.writeLongs(links.positions());
        return new Snapshot(out.finish(), valuesInUse);
    }

    private long replayNs() {
        return meter.exposureNs(remotePackets());
    }

    private long remotePackets() {
        return packetsReceived + links.remoteBatches();
    }

    private void pin(int epoch, Set<FutureName> valuesInUse) {
        Set<FutureName> names = links.unsettledInFlight(epoch);
        names.removeIf(this::isHomeOf);
        names.addAll(futures.wanted());
        valuesInUse.stream().filter(not(futures::isIndirect)).forEach(names::add);
        names.addAll(subscriptions.foreseen(futures));
        for (Pin pin : Pin.covering(names, epoch, name -> futures.isWanted(name) ? Pin.Kind.LACKING : Pin.Kind.HELD)) {
            if (isHomeOf(pin.first())) {
                subscriptions.pin(pin);
            } else if (world.relay().isFirstWith(pin)) {
                sendBeforeSeal(pin);
            }
        }
        // No shard can send these for another, since each withdraws its own.
        List<FutureName> indirect =
                valuesInUse.stream().filter(not(names::contains)).toList();
        for (Pin pin : Pin.covering(indirect, epoch, _ -> Pin.Kind.INDIRECT)) {
            sendBeforeSeal(pin);
            subscriptions.sentIndirect(pin);
        }
    }

    private void sendBeforeSeal(Pin pin) {
        int home = world.program().shardOf(pin.first().caller());
        dispatch.pin(home, pin);
        links.confirmBeforeSeal(home);
    }

    private void withdrawPins() {
        List<FutureName> needless = subscriptions.withdraw(futures);
        if (needless.isEmpty()) {
            return;
        }
        for (Pin pin : Pin.covering(needless, links.checkpointed(), _ -> Pin.Kind.WITHDRAWN)) {
            int home = world.program().shardOf(pin.first().caller());
            dispatch.pin(home, pin);
            dispatch.hurry(home);
        }
    }

    /** Receivers are slow to ack, so until the seal most batches seem to be in flight. Only pins that travel can't wait for it. */
    private void pinOwnInFlight(int epoch) {
        List<FutureName> own =
                links.unsettledInFlight(epoch).stream().filter(this::isHomeOf).toList();
        Pin.covering(own, epoch, _ -> Pin.Kind.HELD).forEach(subscriptions::pin);
    }

    private void doubt(IntPredicate senders) {
        post.doubtArrivals(senders);
        // A shard that is lost now may have passed on a value whose home was lost earlier.
        var homes = new BitSet();
        IntStream.range(0, owners.size()).filter(this::hasEverRestarted).forEach(homes::set);
        var told = new BitSet();
        futures.sightings().tell(homes, world.program()::shardOf, (home, sighting) -> {
            dispatch.sighting(home, sighting);
            told.set(home);
        });
        // A commit lets the homes forget their values.
        told.stream().forEach(links::confirmBeforeSeal);
        post.catchUp().awaitReceipts(told, ownersEpoch);
    }

    private boolean hasEverRestarted(int shard) {
        return owners.get(shard).incarnation() != Course.FIRST_INCARNATION;
    }

    private boolean hasAgreed() {
        return futures.hasComparedSightings(population::isYetToMake)
                && post.catchUp().isDone();
    }

    private void reviewAgreement() {
        var next = new Agreement(
                hasAgreed() ? ownersEpoch : 0,
                results.savedCount(),
                futures.sightings().everExpected());
        if (!next.equals(agreement)) {
            agreement = next;
        }
    }

    private boolean isHomeOf(FutureName name) {
        return world.program().shardOf(name.caller()) == index;
    }

    private void passOn(Inquiry inquiry, int shard) {
        world.network().toHost(links.nodeOf(shard), new Direction.Inquire(shard, inquiry).toPacket());
    }

    private void await(Cell future) {
        services.await(future);
    }

    private void leaveIfDismissed() {
        if (driver.isDismissed()) {
            throw new Dismissal();
        }
    }

    private boolean isSliceOver() {
        leaveIfDismissed();
        long nowNs = world.nanoClock().getAsLong();
        tracer.sample(nowNs);
        long leftNs = sliceEndNs - nowNs;
        return leftNs <= 0
                || (!inTasks && tasks.isCrowded())
                || (leftNs < MOST_GIVEN_UP * world.tuning().sliceNs() && driver.isHurried());
    }

    private String describe(Channel channel) {
        return (channel.replies() ? "the replies of " : "the requests of ") + nameOf(channel.sender()) + " to "
                + nameOf(channel.receiver());
    }

    private String nameOf(long id) {
        return world.program().isWired(id) ? world.program().nameOf(id) : id < 0 ? "the wiring" : "child " + id;
    }
}
