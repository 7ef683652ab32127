package idem.cluster.node;

import idem.cluster.access.ChangeLog;
import idem.cluster.access.ChangeReplicator;
import idem.cluster.access.Permissions;
import idem.cluster.access.RevocationLease;
import idem.cluster.access.RoleAuthorizer;
import idem.cluster.consensus.LocalVoters;
import idem.cluster.index.IndexFollower;
import idem.cluster.leader.Leadership;
import idem.cluster.leader.runs.RunPorts;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.membership.Directory;
import idem.cluster.membership.Membership;
import idem.cluster.node.watchdog.Backlog;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.speed.Ratings;
import idem.cluster.speed.SpeedRating;
import idem.cluster.store.BlobClient;
import idem.cluster.store.BlobStore;
import idem.cluster.store.Disk;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Label;
import idem.cluster.transport.LinkListener;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Transit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's protocols, put together: membership and health, its replicas, the leader's handlers while one of those leads, the
 * store, and the hosts of runs. It is handed its network and its machine, so the simulator runs just what a real node does.
 */
public final class ClusterMember implements AutoCloseable {
    private static final Duration TIME_TO_READ_A_DISK = Duration.ofSeconds(30);
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMember.class);

    private final ClusterConfig config;
    private final NodeIdentity who;
    private final Transport transport;
    private final Calls calls;
    private final Machine machine;
    private final Loop loop;
    private final Loop storing;
    private final ControlLoop control;
    private final Membership membership;
    private final IndexFollower indexFollower;
    private final ChangeLog changes;
    private final ChangeReplicator changeReplicator;
    private final BuildJobs jobs;
    private final SpeedRating rating;
    private final CompletableFuture<String> refusal = new CompletableFuture<>();
    private volatile int disk = -1;

    /** Whether the node has heard of a later generation. It takes a moment to stop. */
    private volatile boolean outdated;

    private volatile @Nullable BlobStore store;
    private volatile @Nullable Hosts hosts;

    public ClusterMember(ClusterConfig config, NodeIdentity who, Transport transport, Machine machine) {
        this.config = config;
        this.who = who;
        this.transport = transport;
        this.machine = machine;
        calls = new Calls(transport);
        Events events = new Events();
        loop = machine.newLoop("membership");
        storing = machine.newLoop("store");
        control = new ControlLoop(config, transport, machine, events, this::membership);
        membership = new Membership(
                config,
                who,
                machine.history(),
                transport,
                control.replicas(),
                loop,
                machine.isCrowded(),
                machine::comingPauseMs,
                events);
        indexFollower = new IndexFollower(machine.index(), calls, loop, machine::deleted);
        changes = new ChangeLog(machine.changes());
        changeReplicator = new ChangeReplicator(changes, who.address(), calls, loop);
        jobs = new BuildJobs(who.build(), loop, request -> begin(request, events));
        rating = new SpeedRating(transport, membership.directory(), machine, machine.newLoop("speed"));
    }

    /** Returns at once. The node joins in the background, whenever it finds a leader. */
    public void start() {
        var lease = new RevocationLease(
                new RoleAuthorizer(), transport.revocations(), membership::listRevoked, transport.loop());
        transport.authorizeWith(lease);
        transport.revocations().onRumour(lease::checkRumour);
        calls.serveCallers(this::answer);
        transport.onTimedMessage(Service.HOST, (_, label, packet, transit) -> toHost(label, packet, transit));

        transport.onMessage(Service.COORDINATOR, (_, label, packet) -> toCoordinator(label, packet));
        transport.onOversized(Service.HOST, (label, why) -> hosts().ifPresent(now -> now.outOfMemory(label, why)));
        transport.onOversized(
                Service.COORDINATOR,
                (label, why) -> Optional.ofNullable(control.leadership())
                        .ifPresent(leadership -> leadership.fail(label.run(), why)));
        transport.addListener(new Events());
        control.start();
        membership.start();
        indexFollower.start();
        rating.start();
    }

    /** Completes, with the reason, if the cluster turns this node away for good. */
    public CompletableFuture<String> refusal() {
        return refusal;
    }

    public Membership membership() {
        return membership;
    }

    /** See {@link BlobStore#overdueWrites()} and {@link ControlLoop#backlogs}. */
    List<Backlog> backlogs() {
        Stream<Backlog> writes =
                Stream.ofNullable(store).map(blobs -> new Backlog(Optional.empty(), blobs.overdueWrites()::isDone));
        return Stream.concat(writes, control.backlogs().stream()).toList();
    }

    /** See {@link BlobStore#isUnwritable()}. */
    boolean hasUnwritableDisk() {
        BlobStore now = store;
        return now != null && now.isUnwritable();
    }

    public LocalVoters replicas() {
        return control.replicas();
    }

    /** Returns -1 until the node has joined. */
    int disk() {
        return disk;
    }

    /** Lists the members that this node knows of, and those that it has kept out as the leader of a halted group. */
    List<Address> knownNodes() {
        return Stream.concat(
                        membership.directory().known().stream().map(Disk::address),
                        Stream.ofNullable(control.leadership()).flatMap(leading -> leading.ofOtherHistories().stream()))
                .toList();
    }

    /** See {@link Roster#mayVoteAmong}. */
    Map<Address, Boolean> mayVote() {
        return Roster.mayVoteAmong(membership.directory().records());
    }

    public Optional<Hosts> hosts() {
        return Optional.ofNullable(hosts);
    }

    /** See {@link BlobStore#shortage()}. */
    Optional<String> shortage() {
        return Optional.ofNullable(store).flatMap(BlobStore::shortage);
    }

    /** The transport must have been closed. */
    @Override
    public void close() {
        loop.close();
        rating.close();
        indexFollower.close();
        changes.close();
        control.close();
        stopHosting();
        if (store != null) {
            store.close();
        }
        storing.close();
    }

    private CompletableFuture<Reply> answer(Peer caller, Request request) {
        Optional<String> objection = Permissions.objectionToNode(caller.principal(), request);
        if (objection.isPresent()) {
            return now(new Reply.Refused(objection.get()));
        }
        if (request instanceof Request.WhoLeads(Address voting, LogPosition committed) && voting != null) {
            replicas().heardOf(voting, committed);
        }
        Leadership leadership = control.leadership();
        return switch (request) {
            case Request.ForLeader _, Request.Since _
            when leadership != null ->
                leadership.enqueue(caller, request).thenApply(reply -> outdated ? new Reply.Redirect(null) : reply);
            case Request.ForLeader _, Request.Since _, Request.WhoLeads _ ->
                now(new Reply.Redirect(leadership != null ? leadership.leader() : membership.currentLeader()));
            case Request.WhyNoLeader _
            when leadership != null && leadership.isRestored() -> now(new Reply.Refused(Reply.NotYet.RESTORED.why()));
            case Request.WhyNoLeader _ when leadership != null && leadership.awaitsNotes() -> now(Reply.NotYet.UNNOTED);
            case Request.WhyNoLeader _ -> now(replicas().stalemate());
            case Request.AcceptRestore _ -> {
                replicas().watermark().progress().acceptRestore();
                yield now(new Reply.Done());
            }
            case Request.WhoIsAwaited _ -> now(new Reply.Awaited(replicas().awaited()));
            case Request.GoOnWithout(List<Address> gone) -> {
                replicas().goOnWithout(gone);
                yield now(new Reply.Done());
            }
            case Request.ReadProgress _ -> now(replicas().watermark().progress().inherited());
            case Request.NoteProgress note ->
                replicas().watermark().progress().raiseTo(note.watermark()).thenApply(_ -> new Reply.Done());
            case Request.Allowance _ ->
                now(new Reply.Allowance(replicas().allowance().toMillis()));
            case Request.JoinThrough through -> membership.askToJoin(through.leader(), through.join());
            case Request.PassOn call -> calls.passOn(call);
            case Request.Identify _ -> now(new Reply.Identified(who));
            case Request.SyncIndex(List<RunListing> runs, Tombstones deleted) ->
                loop.offload(() -> {
                    machine.index().keep(runs);
                    machine.index().keepTombstones(deleted);
                    return new Reply.Done();
                });
            case Request.KeepChanges more ->
                loop.offload(() -> changes.keep(more.records())
                        ? new Reply.Done()
                        : new Reply.NotYet("its disk refuses the log of changes"));
            case Request.ReadChanges read ->
                loop.offload(() -> new Reply.Changes(changes.beyond(read.known()), changes.ids()));
            case Request.SyncRevocation(String serial) ->
                loop.offload(() -> {
                    transport.revocations().add(List.of(serial));
                    transport.revocations().save();
                    return new Reply.Done();
                });
            case Request.Raft call -> replicas().deliver(call);
            case Request.Survey survey -> replicas().survey(survey);
            case Request.SurveyNode survey -> replicas().survey(survey);
            case Request.TakeReplica _, Request.FoundGroup _
            when who.worker() ->
                CompletableFuture.failedFuture(new IOException(who.address() + " is a worker, and never votes"));
            case Request.TakeReplica take -> replicas().take(take);
            case Request.FoundGroup found ->
                found.generation().equals(transport.generation())
                        ? replicas().foundAlone()
                        : now(new Reply.NotYet("it is in another generation"));
            case Request.Announce announce -> {
                membership.announce(announce.leader());
                yield now(new Reply.Done());
            }
            case Request.ForBuild asked ->
                CompletableFuture.completedFuture(asked).thenComposeAsync(jobs::answer, loop);
            case Request.ForMachine asked -> machine.answer(asked);
        };
    }

    private CompletableFuture<Reply> begin(Request.ForBuild request, RunPorts ports) {
        return switch (request) {
            case Request.CheckPlan asked ->
                ports.check(asked.plan(), asked.originals())
                        .thenApply(objection ->
                                objection.<Reply>map(Reply.Refused::new).orElseGet(Reply.Done::new));
            case Request.Rewire asked -> {
                var blobs = new BlobClient(transport, membership.directory());
                CompletableFuture<Reply> reply = machine.rewire(asked, blobs);
                var _ = reply.whenComplete((_, _) -> blobs.close());
                yield reply;
            }
        };
    }

    private CompletableFuture<Boolean> mayHoldMoreThan(Address twin) {
        return machine.answer(new Request.Inventory())
                .thenCombine(
                        new Calls(transport).send(twin, new Request.Inventory(), TIME_TO_READ_A_DISK),
                        (here, there) -> here instanceof Reply.Inventory own
                                && there instanceof Reply.Inventory other
                                && own.contents().mayHoldMoreThan(other.contents()))
                .exceptionally(_ -> true);
    }

    private void toHost(Label label, byte[] packet, Transit transit) {
        Hosts now = hosts;
        if (now != null) {
            now.receive(label, packet, transit);
        }
    }

    private void toCoordinator(Label label, byte[] packet) {
        Leadership leadership = control.leadership();
        if (leadership != null) {
            leadership.receive(label.run(), label.fromNode(), packet);
        }
    }

    private void stopHosting() {
        Hosts old = hosts;
        hosts = null;
        if (old != null) {
            old.close();
        }
    }

    private static CompletableFuture<Reply> now(Reply reply) {
        return CompletableFuture.completedFuture(reply);
    }

    /** Connects the parts, which know each other only by these interfaces. */
    private final class Events implements Membership.Listener, LinkListener, RunPorts {
        @Override
        public IndexSummary index() {
            return machine.index().briefSummary();
        }

        @Override
        public void joined(NodeRecord self, long history) throws IOException {
            machine.joined(history);
            // A worker whose record was erased while it was away is given a new disk's number.
            if (store != null && who.worker() && disk != self.disk()) {
                stopHosting();
                store.close();
                store = null;
            }
            if (store == null) {
                store = new BlobStore(
                        machine.openVolume(), machine.index(), self.disk(), transport, membership.directory(), storing);
                if (who.worker()) {
                    store.markAsWorkers();
                }
            }
            disk = self.disk();
            Hosts old = hosts;
            if (old == null || old.node() != self.node()) {
                stopHosting();
                hosts = new Hosts(self.node(), self.disk(), who, transport, membership, store, machine, rating);
                LOG.info("joined as {}", self);
            }
        }

        @Override
        public void viewed(View view) {
            Hosts joined = Objects.requireNonNull(hosts);
            machine.viewed(view);
            joined.follow(view);
            rating.follow(
                    view,
                    joined.node(),
                    membership.contact().orElse(view.leader().address()));
            Directory directory = membership.directory();
            indexFollower.viewed(
                    view,
                    joined.node(),
                    directory.isDraining(disk),
                    directory.live().size());
            if (!who.worker()) {
                changeReplicator.viewed(view, directory.live().size());
            }
        }

        @Override
        public void refused(String why) {
            LOG.error("the node at {} can't join: {}", who.address(), why);
            stopHosting();
            refusal.complete(why);
        }

        /** Which of the two started first says nothing of which has more. */
        @Override
        public void copied(Reply.Copied verdict) {
            stopHosting();
            var _ = (verdict.wanted() ? CompletableFuture.completedFuture(true) : mayHoldMoreThan(verdict.twin()))
                    .thenAcceptAsync(
                            wanted -> {
                                if (wanted) {
                                    machine.becomeAnotherDisk();
                                } else {
                                    refused(
                                            "its data folder and that of the live node at " + verdict.twin()
                                                    + " are copies of one, and it has no result that the other lacks; "
                                                    + (verdict.twinIsNeeded()
                                                            ? "that is one of only two voters, so keep it running, and"
                                                            : "stop that one first, or")
                                                    + " delete only `identity`, `identity.mirror` and `control` here, so that it joins as a new disk");
                                }
                            },
                            loop);
        }

        @Override
        public void superseded() {
            machine.leaveHistory();
        }

        @Override
        public void leaderFailed(Address leader) {
            replicas().died(leader);
        }

        @Override
        public void met(ClusterGeneration other) {
            if (other.isAfter(transport.generation())) {
                outdated = true;
            }
        }

        @Override
        public void reset(Address peer) {
            hosts().ifPresent(joined -> joined.connectionReset(peer));
        }

        @Override
        public void refused(Address peer) {
            replicas().died(peer);
            Optional.ofNullable(control.leadership()).ifPresent(leadership -> leadership.refused(peer));
        }

        @Override
        public long wallClockMs() {
            return machine.wallClockMs();
        }

        @Override
        public CompletableFuture<Boolean> folderNamesArchive() {
            Path folder = config.folder();
            return folder == null
                    ? CompletableFuture.completedFuture(false)
                    : loop.offload(() -> ClusterConfig.archiveOf(folder).isPresent());
        }

        @Override
        public Ratings ratings() {
            return rating.ratings();
        }

        @Override
        public String build() {
            return who.build();
        }

        @Override
        public Optional<Ports> forRun(long tag) {
            return hosts().map(joined -> joined.ports(tag));
        }

        @Override
        public CompletableFuture<Optional<String>> check(BlobRef plan, BlobRef originals) {
            BlobStore blobs = store;
            return blobs == null
                    ? CompletableFuture.failedFuture(new IllegalStateException("the leader has yet to join"))
                    : blobs.get(plan)
                            .thenCompose(planBytes -> blobs.get(originals)
                                    .thenCompose(originalBytes -> machine.check(planBytes, originalBytes)));
        }
    }
}
