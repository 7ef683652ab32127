package idem.cluster.node;

import idem.cluster.control.Seats;
import idem.cluster.index.IndexFollower;
import idem.cluster.index.ResultIndex;
import idem.cluster.leader.Leadership;
import idem.cluster.leader.RunPorts;
import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.membership.Membership;
import idem.cluster.net.Address;
import idem.cluster.net.ClusterConfig;
import idem.cluster.net.Era;
import idem.cluster.net.Label;
import idem.cluster.net.LinkListener;
import idem.cluster.net.Service;
import idem.cluster.net.Transport;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.protocol.Vitals;
import idem.cluster.store.BlobFolder;
import idem.cluster.store.BlobStore;
import idem.cluster.store.Disk;
import idem.cluster.store.Repairer;
import idem.cluster.time.ThreadLoop;
import idem.verifier.JvmSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. Closing it is like killing its process: it tells nobody, and the cluster notices. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeSettings settings;
    private final DataFolder data;
    private final Transport transport;
    private final Applicant who;
    private final ControlThread control;
    private final ThreadLoop loop = ThreadLoop.named("membership");
    private final Membership membership;
    private final Workers workers;
    private final Watchdog watchdog;
    private final CompletableFuture<String> refusal = new CompletableFuture<>();
    private final CompletableFuture<Era> laterEra = new CompletableFuture<>();
    private final ResultIndex index;
    private final IndexFollower indexFollower;
    private volatile int disk = -1;
    private @Nullable BlobStore store;
    private volatile @Nullable Hosts hosts;

    /**
     * Prepares the data folder of one of a new cluster's founders. The cluster begins once its first voters have all been
     * prepared and started. Nothing else begins a history, and a folder that has been used is left as it is.
     */
    public static void format(ClusterConfig config, Address address, Path data) throws IOException {
        try (DataFolder folder = new DataFolder(data, config)) {
            if (folder.identity().history() == 0 && folder.era().equals(Era.FIRST)) {
                Seats.found(folder.control(), config, address);
            }
        }
    }

    /** Opens the node's folder and port, and returns. The node joins in the background, whenever it finds a leader. */
    public static Node start(NodeSettings settings) throws IOException {
        JvmSettings.require();
        DataFolder data = new DataFolder(settings.data(), settings.config());
        Transport transport = null;
        try {
            int threads = Math.clamp(settings.cores() / 4, 1, 8);
            transport = Transport.listen(
                    settings.config().in(data.era()), settings.address(), threads, settings.allowFaults());
            return new Node(settings, data, transport);
        } catch (IOException | RuntimeException e) {
            if (transport != null) {
                transport.close();
            }
            data.close();
            throw e;
        }
    }

    private Node(NodeSettings settings, DataFolder data, Transport transport) throws IOException {
        this.settings = settings;
        this.data = data;
        this.transport = transport;
        Calls calls = new Calls(transport);
        Events events = new Events();
        this.index = new ResultIndex(DataFolder.indexIn(settings.data()));
        this.indexFollower = new IndexFollower(index, calls);
        this.control = new ControlThread(settings, data.control(), calls, events, this::repairFor, this::membership);
        DataFolder.Identity identity = data.identity();
        this.who = new Applicant(
                transport.self().life(), identity.folder(), settings.address(), settings.machine(), settings.cores());
        this.membership = new Membership(
                settings.config(),
                who,
                identity.history(),
                transport,
                control.seats(),
                loop,
                Crowding.isCrowded(),
                events);
        this.workers = new Workers(settings.cores(), System::nanoTime);
        this.watchdog =
                new Watchdog(settings, data.probe(), transport, this::breakdown, workers.suspects(), System::nanoTime);
        calls.serve(this::answer);
        transport.onMessage(Service.HOST, (_, label, packet) -> toHost(label, packet));

        transport.onMessage(Service.COORDINATOR, (_, label, packet) -> toCoordinator(label, packet));
        transport.addListener(events);
        control.start();
        membership.start();
        watchdog.start();
        indexFollower.start();
    }

    /** Completes, with the reason, if the cluster turns this node away for good. Its process should then stop. */
    public CompletableFuture<String> refusal() {
        return refusal;
    }

    /** Completes when the node hears that the cluster has been recovered without it. It should then be closed. */
    CompletableFuture<Era> laterEra() {
        return laterEra;
    }

    @Override
    public void close() throws IOException {
        watchdog.close();
        transport.close();
        loop.close();
        indexFollower.close();
        control.close();
        stopHosting();
        workers.close();
        if (store != null) {
            store.close();
        }
        data.close();
    }

    private CompletableFuture<Reply> answer(Request request) {
        Leadership leadership = control.leadership();
        return switch (request) {
            case Request.ForLeader asked when leadership != null -> control.answer(leadership, asked);
            case Request.ForLeader _, Request.WhoLeads _ ->
                now(new Reply.Redirect(leadership != null ? leadership.leader() : membership.currentLeader()));
            case Request.Identify _ -> now(new Reply.Identified(who));
            case Request.Raft call -> control.seats().deliver(call);
            case Request.Survey survey -> control.seats().survey(survey.seat());
            case Request.TakeSeat take -> control.seats().take(take.seat());

            case Request.Announce announce -> {
                membership.announce(announce.leader());
                yield now(new Reply.Done());
            }
            case Request.Inventory _ -> CompletableFuture.supplyAsync(this::inventory, Thread::startVirtualThread);
            case Request.EnterEra enter -> {
                heardOf(enter.era());
                yield now(new Reply.Whereabouts(transport.era(), disk));
            }
            case Request.FoundGroup found ->
                found.era().equals(transport.era())
                        ? control.seats().foundAlone()
                        : now(new Reply.NotYet("it is in another era"));
            case Request.Inspect inspect -> inspect(inspect.runs());
            case Request.Counters counters -> now(new Reply.Counters(counters(counters.run())));
        };
    }

    /** Leaves the network's thread, since it waits for shards and asks the file system. */
    private CompletableFuture<Reply> inspect(List<Long> runs) {
        Hosts now = hosts;
        return CompletableFuture.supplyAsync(
                () -> new Reply.Inspected(
                        Vitals.measure(settings.data(), transport), now == null ? Map.of() : now.inspect(runs)),
                Thread::startVirtualThread);
    }

    private Reply inventory() {
        try {
            DiskContents onDisk = new DiskReader(settings.data()).contents();
            List<Address> members = Stream.concat(
                            onDisk.nodes().stream(),
                            membership.directory().known().stream().map(Disk::address))
                    .toList();
            return new Reply.Inventory(
                    new Reply.Whereabouts(transport.era(), disk),
                    new DiskContents(onDisk.runs(), onDisk.copies(), members));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void heardOf(Era era) {
        if (era.isAfter(transport.era())) {
            laterEra.complete(era);
        }
    }

    private Map<String, Long> counters(long run) {
        Map<String, Long> counters = new TreeMap<>(transport.counters());
        Hosts now = hosts;
        if (now != null) {
            counters.putAll(now.counters(run));
        }
        return counters;
    }

    private void toHost(Label label, byte[] packet) {
        Hosts now = hosts;
        if (now != null) {
            now.receive(label, packet);
        }
    }

    private void toCoordinator(Label label, byte[] packet) {
        Leadership leadership = control.leadership();
        if (leadership != null) {
            leadership.receive(label.run(), label.fromNode(), packet);
        }
    }

    private Repairer repairFor(Leadership leadership) {
        return new Repairer(transport, membership.directory(), leadership, loop);
    }

    private Membership membership() {
        return membership;
    }

    private Optional<String> breakdown() {
        return workers.lostCore().or(control.seats()::lostLock);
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
        public void joined(NodeRecord self, long history) throws IOException {
            data.joined(history);
            if (store == null) {
                store = new BlobStore(
                        new BlobFolder(data.blobs()), index, self.disk(), transport, membership.directory(), loop);
            }
            disk = self.disk();
            Hosts old = hosts;
            if (old == null || old.node() != self.node()) {
                stopHosting();
                hosts = new Hosts(self.node(), transport, membership, store, workers);
                LOG.info("joined as {}", self);
            }
        }

        @Override
        public void viewed(View view) {
            Objects.requireNonNull(hosts).follow(view);
            indexFollower.viewed(view, membership.directory().live().size());
        }

        @Override
        public void refused(String why) {
            LOG.error("the node at {} can't join: {}", settings.address(), why);
            stopHosting();
            refusal.complete(why);
        }

        @Override
        public void reset(Address peer) {
            Hosts now = hosts;
            if (now != null) {
                now.connectionReset(peer);
            }
        }

        @Override
        public void refused(Address peer) {
            control.seats().died(peer);
        }

        @Override
        public void leaderFailed(Address leader) {
            control.seats().died(leader);
        }

        @Override
        public void met(Era other) {
            heardOf(other);
        }

        @Override
        public Optional<Ports> forRun(long run) {
            return Optional.ofNullable(hosts).map(joined -> joined.ports(run));
        }
    }
}
