package idem.engine.host;

import idem.engine.calls.SharedParts;
import idem.engine.checkpoint.Bundler;
import idem.engine.futures.FutureName;
import idem.engine.futures.Parcel;
import idem.engine.futures.Relay;
import idem.engine.insight.HostView;
import idem.engine.links.Conveyor;
import idem.engine.links.Pages;
import idem.engine.plan.LoadedProgram;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Network;
import idem.engine.ports.Room;
import idem.engine.ports.Threads;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Inquiry;
import idem.engine.protocol.Offer;
import idem.engine.protocol.Report;
import idem.engine.protocol.Succession;
import idem.engine.run.Course;
import idem.engine.run.Owner;
import idem.engine.scheduling.ShardScheduler;
import idem.engine.shard.Outlook;
import idem.engine.shard.Shard;
import idem.engine.shard.Surroundings;
import idem.engine.tasks.TaskLoan;
import idem.engine.trace.Birth;
import idem.engine.trace.NodeTrace;
import idem.engine.trace.RunClock;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import idem.engine.wire.PacketKind;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node's part in one run. It is thread-safe and never blocks. */
public final class RunHost implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(RunHost.class.getName());

    static {
        Breakdowns.rehearse();
    }

    private final int node;
    private final BlobRef plan;
    private final Network network;
    private final Blobs blobs;
    private final ShardScheduler scheduler;
    private final Borrower borrower;
    private final Silences silences;
    private final Contention contention;
    private final Switchboard switchboard;
    private final Conveyor conveyor;
    private final CompletableFuture<byte[]> planFetch;
    private final CompletableFuture<Surroundings> world;
    private final Relay relay;
    private final RunClock runClock;
    private final Bundler bundler;
    private final Launcher launcher;
    private final Reporter reporter;
    private final Inspector inspector;
    private final Pages pages = new Pages();
    private final Oversight oversight = new Oversight();

    private final Map<Integer, ShardRunner> runners = new ConcurrentHashMap<>();
    private final Expenses expenses = new Expenses();
    private final Shelter shelter = new Shelter();
    private final Intake intake;
    private final Backlog backlog;
    private final long standbyBytes;
    private volatile Outlook outlook = Outlook.UNKNOWN;

    private volatile BitSet ownerNodes = new BitSet();
    private @Nullable String failure;
    private boolean failedForMemory;

    /** Those that were here at any time since the last commit. */
    private final Set<Integer> recentShards = new TreeSet<>();

    /** Those of them that have been stopped, and may have had objects. Parting them from the others would not help. */
    private final Set<Integer> peopledShards = new TreeSet<>();

    private @Nullable String lackOfMemory;

    /** The epoch from which a host that has run out of memory may be replaced, or 0. */
    private volatile int spentIn;

    /** What the host before this one had to report. Its shards may have moved before the coordinator heard that. */
    private Report.@Nullable OutOfMemory lateReport;

    /** The latest epoch whose lack of memory the coordinator has answered. */
    private int answeredEpoch = -1;

    /** Why a view was only half adopted, if one was. */
    private @Nullable OutOfMemoryError cutShort;

    private volatile @Nullable Consumer<String> restart;
    private int firstEpoch;
    private boolean closed;
    private long shardsStarted;
    private long shardsRestored;
    private long movesFromInterims;
    private long recoveriesFromInterims;

    public RunHost(
            int node,
            BlobRef plan,
            Network network,
            Blobs blobs,
            Threads workers,
            LongSupplier nanoClock,
            HostSettings settings) {
        this(node, plan, network, blobs, workers, nanoClock, nanoClock, settings, LoadedProgram::new);
    }

    /**
     * Makes a host with its own way to load the program.
     *
     * @param traceClock the same time as {@code nanoClock}, for readings that must not change what is being traced
     * @param loader loads its plan, so that hosts in one process can share the work
     */
    public RunHost(
            int node,
            BlobRef plan,
            Network network,
            Blobs blobs,
            Threads workers,
            LongSupplier nanoClock,
            LongSupplier traceClock,
            HostSettings settings,
            Function<byte[], LoadedProgram> loader) {
        this.node = node;
        this.plan = plan;
        this.network = network;
        this.blobs = blobs;
        runClock = new RunClock(traceClock);
        var trace = new NodeTrace(node, runClock);
        scheduler = new ShardScheduler(workers, nanoClock);
        borrower = new Borrower(network, scheduler);
        silences = new Silences(network, nanoClock);
        contention = new Contention(settings.cores(), workers::mayServeOthers, nanoClock);
        switchboard = new Switchboard(node, network, silences, runClock, runners);
        conveyor = new Conveyor(node, switchboard, this::awaitsTurn, nanoClock);
        backlog = new Backlog(settings.backlogBytes(), pages, blobs::trailingBytes);
        standbyBytes = settings.standbyBytes();
        intake = new Intake(settings.intakeBytes());
        relay = new Relay(node, network, new RelaySurroundings());
        reporter = new Reporter(network, nanoClock, settings.backlogBytes());
        inspector = new Inspector(nanoClock);
        bundler = new Bundler(blobs);
        planFetch = blobs.get(plan);
        world = planFetch.thenApplyAsync(
                bytes -> new Surroundings(
                        loader.apply(bytes),
                        switchboard,
                        conveyor,
                        blobs,
                        bundler,
                        relay,
                        new SharedParts(),
                        pages,
                        trace,
                        nanoClock,
                        settings.tuning()),
                workers);
        launcher = new Launcher(world, blobs, nanoClock, standbyBytes);
    }

    /** Has {@code action} told why, instead of the run being failed, when only a new process could go on with it. */
    public void whenRestartIsNeeded(Consumer<String> action) {
        restart = action;
    }

    /** Tells it of the heap that it shares. Until then it takes that to be endless. */
    public void useRoom(Room room) {
        shelter.useRoom(room);
    }

    /** Has it share the limit on its backlog with the node's other runs, until it is closed. */
    public void join(Backlogs others) {
        backlog.join(others);
    }

    public BlobRef plan() {
        return plan;
    }

    public void receive(int fromNode, byte[] packet) {
        silences.heard(fromNode);
        if (fromNode != node) {
            contention.packetCame();
        }
        switch (PacketKind.of(packet)) {
            case KNOCK -> silences.answerKnock(fromNode);
            case ECHO -> {}
            case DIRECTION -> obey(Direction.CODEC.decode(PacketKind.body(packet)));
            case LOAN -> receive(fromNode, TaskLoan.CODEC.decode(PacketKind.body(packet)));
            case VALUES -> relay.receive(packet);
            case REFERRAL -> relay.receiveReferral(packet);
            case SUBSCRIPTION, BATCH, PROBE, ACK -> switchboard.receive(fromNode, packet);
        }
    }

    /** Runs the timers. Call it every 20 ms. */
    public synchronized void tick() {
        if (closed) {
            return;
        }
        if (failure == null && !runners.isEmpty() && world.isCompletedExceptionally()) {
            failUnlessDisabled(Launcher.lost("the program", world.exceptionNow()), world.exceptionNow());
        }
        if (cutShort != null) {
            outOfMemory(Breakdowns.describe(cutShort, ""));
            cutShort = null;
        }
        launcher.lackOfMemory().ifPresent(thrown -> outOfMemory(Breakdowns.describe(thrown, "")));
        conveyor.tick();
        silences.tick();
        contention.sample(runners.values(), borrower.running());
        launcher.tick();
        adoptOrGiveUp(intake::advance);
        boolean full = backlog.isFull();
        for (ShardRunner runner : runners.values()) {
            runner.tick();
            if (!full) {
                runner.resumeIfPaused();
            }
        }
        inspector.tick(runners.values(), outlook.standing().committed());
        if (reporter.isDue(runners.values(), isCrowded(), silences.unreachable())) {
            report();
        }
    }

    /** Hears that packets to or from {@code peer} may have been lost. */
    public void connectionReset(int peer) {
        runners.values().forEach(runner -> runner.send(shard -> shard.connectionReset(peer)));
        relay.connectionReset(peer);
        reporter.doubt();
    }

    /**
     * Stops running the program here. The coordinator then fails the run, or gives every shard a new incarnation. The lack
     * of memory may have left work half done, so this host starts none of those, and {@link #isSpent} instead.
     */
    public synchronized void outOfMemory(String why) {
        if (recentShards.isEmpty()) {
            // No placement is to blame. The node may have been restarted by this run.
            failedForMemory |= failure == null;
            fail(why);
        } else if (lackOfMemory == null && !closed) {
            // This comes first, since all that follows allocates, and may fail.
            lackOfMemory = why;
            dismissAll();
            report();
        }
    }

    /** Estimates the memory that the run holds only until an epoch commits. It takes no lock. */
    public long passingBytes() {
        return backlog.passingBytes() + intake.passingBytes();
    }

    /** Estimates the memory of the shards that it {@linkplain Room shelters}, or is empty if the run has no work here. It takes no lock. */
    public OptionalLong shelteredBytes() {
        return runners.isEmpty() && borrower.running() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(shelter.sizeBytes());
    }

    /** Says whether to close this host, and have a new one {@link #succeed} it. Ask after {@link #receive}. */
    public boolean isSpent() {
        return spentIn > 0;
    }

    /** Takes the place of a host that is spent. A late view must not make it start that one's incarnations again. */
    public synchronized void succeed(RunHost spent) {
        firstEpoch = spent.spentIn;
        lateReport = spent.lackOfMemoryReport();
        answeredEpoch = spent.answeredEpoch;
    }

    @Override
    public synchronized void close() {
        closed = true;
        backlog.leave();
        planFetch.cancel(false);
        dismissAll();
    }

    /** Describes this node's shards for an operator. The answer comes within a second, even if some are stuck. */
    public synchronized CompletableFuture<HostView> inspect() {
        return inspector.inspect(runners, backlog.heldBytes(), backlog.isFull());
    }

    public synchronized Map<String, Long> counters() {
        return expenses.addTo(Map.of(
                "shards",
                (long) runners.size(),
                "shards_started",
                shardsStarted,
                "shards_restored",
                shardsRestored,
                "tasks_borrowed",
                borrower.tasksRun(),
                "moves_from_interims",
                movesFromInterims,
                "recoveries_from_interims",
                recoveriesFromInterims,
                "backlog_bytes",
                backlog.heldBytes(),
                "future_values_received",
                relay.valuesReceived()));
    }

    private void failUnlessDisabled(String why, Throwable cause) {
        Consumer<String> action = restart;
        Optional<String> disabled = Breakdowns.disabledClass(cause);
        if (action != null && disabled.isPresent()) {
            action.accept("the stack or the heap once ran out while " + disabled.get() + " was being initialized");
        } else {
            fail(why);
        }
    }

    private synchronized void fail(String why) {
        if (failure == null && !closed) {
            failure = why;
            dismissAll();
            report();
        }
    }

    private synchronized void obey(Direction direction) {
        if (closed || failure != null) {
            return;
        }
        switch (direction) {
            case Direction.View view -> {
                if (view.since() > outlook.standing().epoch() || view.standing().epoch() < firstEpoch) {
                    report();
                } else if (lackOfMemory != null) {
                    spendIfRelieved(view);
                } else if (view.standing().isAfter(outlook.standing())) {
                    adoptOrGiveUp(() -> adopt(view));
                } else {
                    // A new coordinator begins by telling every host what it probably knows.
                    reporter.doubt();
                }
            }
            case Direction.PinsArrived arrived ->
                arrived.shards().stream()
                        .map(runners::get)
                        .filter(Objects::nonNull)
                        .forEach(runner -> runner.send(shard -> shard.pinsArrived(arrived.epoch())));
            case Direction.DealtAgain(int epoch) -> answeredEpoch = Math.max(answeredEpoch, epoch);
            case Direction.SendFindings wanted -> sendFindings(wanted.shards());
            case Direction.Lend lend -> Lender.lend(lend.shares(), runners.values());
            case Direction.Successors named -> named.successions().forEach(each -> nameSuccessor(each, named.moving()));
            case Direction.Prefetch(Offer offer) -> prefetch(offer);
            case Direction.Prefetched(Offer.Id id) ->
                tell(id.shard(), id.incarnation(), shard -> shard.prefetched(id.number()));
            case Direction.StoreAgain again ->
                tell(again.shard(), again.incarnation(), shard -> shard.storeAgain(again.blobs()));
            case Direction.Saved saved -> tell(saved.shard(), saved.incarnation(), shard -> shard.saved(saved.last()));
            case Direction.Withheld withheld -> {
                tell(withheld.shard(), withheld.incarnation(), shard -> shard.withhold(withheld));
                if (!withheld.alreadySaved().isEmpty()) {
                    reporter.doubt();
                }
            }
            case Direction.OfferAgain again -> tell(again.shard(), again.incarnation(), Shard::offerAgain);
            case Direction.Inquire(int index, Inquiry inquiry) -> {
                ShardRunner runner = runners.get(index);
                if (runner != null) {
                    runner.send(shard -> shard.pursue(inquiry));
                }
            }
            case Direction.Poll(long number) -> {
                if (reporter.hearPoll(number)) {
                    report();
                }
            }
        }
    }

    private void receive(int fromNode, TaskLoan loan) {
        switch (loan) {
            case TaskLoan.Out out -> {
                var _ = world.thenAccept(surroundings -> borrower.borrow(fromNode, out, surroundings));
            }
            case TaskLoan.Back back -> {
                ShardRunner runner = runners.get(back.shard());
                if (runner != null) {
                    runner.send(shard -> shard.takeBack(back));
                }
            }
        }
    }

    private void tell(int shard, int incarnation, Consumer<Shard> event) {
        ShardRunner runner = runners.get(shard);
        if (runner != null && runner.incarnation() == incarnation) {
            runner.send(event);
        }
    }

    private void nameSuccessor(Succession succession, boolean moving) {
        ShardRunner runner = runners.get(succession.shard());
        if (runner != null) {
            runner.send(shard -> shard.nameSuccessor(succession.node(), moving));
        }
    }

    private void prefetch(Offer offer) {
        Offer.Id id = offer.id();
        if (outlook.owners().isEmpty() || runners.containsKey(id.shard()) || lackOfMemory != null) {
            return;
        }
        if (!offer.moving() && backlog.isSqueezed(standbyBytes)) {
            launcher.prefetches().forget(id.shard());
            return;
        }
        Owner owner = outlook.owners().get(id.shard());
        if (owner.incarnation() == id.incarnation()) {
            var _ = launcher.prefetch(offer).thenRun(() -> {
                if (id.number() != Offer.Id.BY_COORDINATOR) {
                    network.toHost(owner.node(), new Direction.Prefetched(id).toPacket());
                }
                if (offer.moving()) {
                    network.toCoordinator(new Report.Prefetched(id.shard()).toPacket());
                }
            });
        }
    }

    private void spendIfRelieved(Direction.View view) {
        Map<Integer, Owner> changes = view.owners().after(outlook.standing().epoch());
        boolean relieved = recentShards.stream()
                .allMatch(shard -> changes.containsKey(shard)
                        || outlook.owners().get(shard).node() != node);
        if (relieved && spentIn == 0) {
            spentIn = Math.max(view.standing().epoch(), outlook.standing().epoch());
        }
    }

    /** A host that has half adopted a view may never start some of its shards, so the next tick gives them all up. */
    private void adoptOrGiveUp(Runnable adoption) {
        try {
            adoption.run();
        } catch (OutOfMemoryError e) {
            cutShort = e;
        }
    }

    private void adopt(Direction.View view) {
        int known = outlook.standing().epoch();
        Map<Integer, Owner> changes = view.owners().after(known);
        var next = new Outlook(view.standing(), changes.isEmpty() ? outlook.owners() : ownersAfter(changes));
        BitSet emptied = changes.isEmpty() ? new BitSet() : followOwners(next.owners());
        changes.keySet().forEach(this::dismiss);
        List<Direction.Start> mine = view.starts().stream()
                .filter(start -> changes.containsKey(start.shard()))
                .toList();
        if (view.standing().epoch() > known) {
            bundler.open(view.standing().epoch(), runners.size() + mine.size());
        }
        // Shards must see the outlook before any packet that is let through because of it.
        runners.values().forEach(runner -> runner.send(shard -> shard.see(next)));
        for (Direction.Start start : mine) {
            int incarnation = next.owners().get(start.shard()).incarnation();
            var runner = new ShardRunner(
                    incarnation, birthOf(start.shard(), incarnation, emptied), scheduler, backlog, oversight);
            if (!emptied.isEmpty()
                    && emptied.get(outlook.owners().get(start.shard()).node())) {
                runner.favourReplay();
            }
            runners.put(start.shard(), runner);
        }
        if (next.standing().committed() >= known) {
            recentShards.clear();
            peopledShards.clear();
        }
        runners.values().forEach(runner -> runner.follow(next.owners()));
        outlook = next;
        backlog.see(next.standing());
        recentShards.addAll(runners.keySet());
        if (!changes.isEmpty()) {
            switchboard.follow(next.owners());
        }
        reporter.see(view.standing());
        if (known == 0) {
            launcher.see(view.packs());
        }
        for (Direction.Start start : mine) {
            if (view.shortHanded() && next.owners().get(start.shard()).incarnation() > Course.FIRST_INCARNATION) {
                launchIfItFits(start, next);
            } else {
                launch(start, next);
            }
        }
        changes.keySet().forEach(launcher.prefetches()::forget);
        if (!changes.isEmpty()) {
            // A node that was lost may have been in any value's tree.
            Set<Integer> newHomes = changes.values().stream().map(Owner::node).collect(Collectors.toSet());
            relay.resubscribe(home -> !emptied.isEmpty() || newHomes.contains(home));
        }
        if (known <= view.standing().committed()) {
            blobs.retainCheckpoints(view.retention());
            pages.dropIdle();
        }
    }

    /** A move is prepared with its target. Even so it may empty a node, as a failure does. */
    private Birth birthOf(int shard, int incarnation, BitSet emptied) {
        int former = outlook.owners().isEmpty()
                ? Span.NO_NODE
                : outlook.owners().get(shard).node();
        boolean lost = !launcher.prefetches().isMovingHere(shard) && (former == Span.NO_NODE || emptied.get(former));
        WaitKind after =
                incarnation == Course.FIRST_INCARNATION ? WaitKind.START : lost ? WaitKind.FAILOVER : WaitKind.UNTRACED;
        return new Birth(after, former, runClock.localNs());
    }

    /** Notes which nodes own shards now, and returns those that no longer do. */
    private BitSet followOwners(List<Owner> owners) {
        var emptied = (BitSet) ownerNodes.clone();
        var nodes = new BitSet();
        owners.stream().mapToInt(Owner::node).forEach(nodes::set);
        ownerNodes = nodes;
        emptied.andNot(nodes);
        return emptied;
    }

    private List<Owner> ownersAfter(Map<Integer, Owner> changes) {
        List<Owner> owners = new ArrayList<>(outlook.owners());
        changes.forEach((shard, owner) -> {
            // The first view names every shard, in order.
            if (shard == owners.size()) {
                owners.add(owner);
            } else {
                owners.set(shard, owner);
            }
        });
        return owners;
    }

    private void launchIfItFits(Direction.Start start, Outlook next) {
        ShardRunner runner = Objects.requireNonNull(runners.get(start.shard()));
        shelter.add(start.shard(), runner);
        runner.send(_ -> {
            if (shelter.mustGiveWay()) {
                outOfMemory(
                        "a node has no room for the program's shards; give the nodes larger heaps, add nodes, or make"
                                + " the program keep less");
            }
        });
        if (launcher.prefetches().has(start.shard())) {
            launch(start, next);
        } else {
            intake.add(
                    runner,
                    launcher.bytesToFetch(start.checkpoint(), next.owners().size()),
                    () -> launch(start, next));
        }
    }

    private void launch(Direction.Start start, Outlook next) {
        ShardRunner runner = Objects.requireNonNull(runners.get(start.shard()));
        var _ = world.thenAccept(surroundings -> LOG.log(
                Level.DEBUG,
                () -> "starts shard " + start.shard() + ", with "
                        + String.join(" ", surroundings.program().namesIn(start.shard()))));
        boolean moving = launcher.prefetches().isMovingHere(start.shard());
        boolean interim = launcher.launch(start.shard(), runner, next, start.checkpoint());
        if (start.checkpoint().isEmpty() && !interim) {
            shardsStarted++;
        } else {
            shardsRestored++;
        }
        if (interim) {
            LOG.log(Level.DEBUG, () -> "shard " + start.shard() + " begins with an interim checkpoint");
        }
        movesFromInterims += interim && moving ? 1 : 0;
        recoveriesFromInterims += interim && !moving ? 1 : 0;
    }

    private void dismiss(int shard) {
        ShardRunner runner = runners.remove(shard);
        if (runner != null) {
            LOG.log(Level.DEBUG, () -> "stops shard " + shard);
            runner.dismiss();
            if (!runner.isEmpty()) {
                peopledShards.add(shard);
            }
            launcher.cancel(shard);
            shelter.remove(shard);
            relay.dismiss(shard);
        }
    }

    private void dismissAll() {
        List.copyOf(runners.keySet()).forEach(this::dismiss);
        launcher.cancelAll();
        borrower.close();
    }

    private void report() {
        reporter.report(runners.values(), borrower.owedNs(), isCrowded(), silences.unreachable());
        reportStandbys();
        launcher.losses().forEach(loss -> network.toCoordinator(loss.toPacket()));
        if (failure != null) {
            network.toCoordinator(new Report.Failed(failure, failedForMemory).toPacket());
        } else if (lackOfMemory != null) {
            network.toCoordinator(lackOfMemoryReport().toPacket());
        } else if (lateReport != null && lateReport.epoch() > answeredEpoch) {
            network.toCoordinator(lateReport.toPacket());
        }
    }

    private synchronized Report.OutOfMemory lackOfMemoryReport() {
        List<Integer> peopled = recentShards.stream()
                .filter(shard -> peopledShards.contains(shard) || runners.containsKey(shard))
                .toList();
        return new Report.OutOfMemory(
                outlook.standing().epoch(),
                peopled.isEmpty() ? List.copyOf(recentShards) : peopled,
                Objects.requireNonNull(lackOfMemory));
    }

    private void reportStandbys() {
        List<Integer> wanted = runners.entrySet().stream()
                .filter(runner -> runner.getValue().wantsSuccessor())
                .map(Map.Entry::getKey)
                .toList();
        List<Offer.Id> held = launcher.prefetches().standbys();
        if (!wanted.isEmpty() || !held.isEmpty()) {
            network.toCoordinator(new Report.Standbys(wanted, held).toPacket());
        }
    }

    /** A shard that was restored after the end must first run as far as it can, and will be asked again. */
    private void sendFindings(List<Integer> shards) {
        if (!outlook.standing().ended()) {
            report();
            return;
        }
        shards.stream()
                .map(runners::get)
                .filter(Objects::nonNull)
                .forEach(runner -> runner.send(shard -> {
                    if (!shard.isRunnable()) {
                        network.toCoordinator(shard.findings().toPacket());
                    }
                }));
    }

    private boolean awaitsTurn(int shard) {
        ShardRunner runner = runners.get(shard);
        return runner != null && runner.awaitsTurn();
    }

    /** Just after a commit the backlog is about to shrink, and asking for another would double the checkpoints. */
    private boolean isCrowded() {
        int epoch = outlook.standing().epoch();
        return backlog.isHalfFull() && runners.values().stream().noneMatch(runner -> runner.isYetToTrim(epoch));
    }

    private final class Oversight implements ShardRunner.Overseer {
        @Override
        public void backlogChanged() {
            expenses.held(backlog.heldBytes());
        }

        @Override
        public void quiet() {
            contention.woke();
        }

        @Override
        public void checkpointed(int epoch, Report.Checkpoint checkpoint) {
            synchronized (RunHost.this) {
                if (!closed && reporter.checkpointed(epoch, checkpoint, runners.size())) {
                    report();
                }
            }
        }

        @Override
        public void offered(long bytes, long snapshotNs) {
            expenses.offered(bytes, snapshotNs);
        }

        @Override
        public void wrote(long imageBytes, long batchBytes, long snapshotNs) {
            expenses.wrote(imageBytes, batchBytes, snapshotNs);
        }

        @Override
        public void fail(String why, Throwable cause) {
            if (Breakdowns.isLackOfMemory(cause)) {
                outOfMemory(why);
            } else {
                failUnlessDisabled(why, cause);
            }
        }
    }

    private final class RelaySurroundings implements Relay.Surroundings {
        @Override
        public int homeShard(FutureName name) {
            return world.resultNow().program().shardOf(name.caller());
        }

        @Override
        public int nodeOf(int shard) {
            return outlook.owners().get(shard).node();
        }

        @Override
        public boolean isOwner(int node) {
            return ownerNodes.get(node);
        }

        @Override
        public boolean isFencedOff(Parcel.Origin origin) {
            return origin.isFencedOffBy(outlook.owners());
        }

        @Override
        public void deliver(Parcel parcel, BitSet shards) {
            long cameNs = runClock.localNs();
            shards.stream()
                    .mapToObj(runners::get)
                    .filter(Objects::nonNull)
                    .forEach(runner -> runner.send(parcel.origin(), shard -> shard.receive(parcel, cameNs)));
        }
    }
}
