package idem.cluster.node;

import idem.cluster.leader.runs.RunPorts;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.membership.Membership;
import idem.cluster.node.Machine.Hosted;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.View;
import idem.cluster.speed.SpeedRating;
import idem.cluster.store.BlobStore;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.RunTag;
import idem.cluster.transport.Transport;
import idem.engine.insight.HostView;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Transit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The runs that a node hosts under one number: every run of its build that has left the queue and may use this node, whether or not it
 * has shards here. A host stays until its attempt ends, even if the node is allotted to another run. */
public final class Hosts implements AutoCloseable {
    /** Bounds the packets kept for runs that this node has not heard of yet. */
    private static final long MOST_EARLY_BYTES = 8 << 20;

    /** The last packets of so many runs that have stopped are known for what they are, and take none of that room. */
    private static final int MOST_STOPPED_TAGS = 64;

    private record Early(Label label, byte[] packet) {}

    private record Tagged(long tag, Hosted hosted) {}

    private final int node;
    private final int disk;
    private final NodeIdentity who;
    private final Transport transport;
    private final Membership membership;
    private final BlobStore store;
    private final Machine machine;
    private final SpeedRating rating;
    private final Map<Long, Tagged> byRun = new ConcurrentHashMap<>();
    private final ForeignRuns foreign = new ForeignRuns();
    private final List<Early> early = new ArrayList<>();
    private final SequencedSet<Long> stoppedTags = new LinkedHashSet<>();
    private long earlyBytes;
    private Map<Long, String> identities = Map.of();
    private @Nullable Leader leader;

    Hosts(
            int node,
            int disk,
            NodeIdentity who,
            Transport transport,
            Membership membership,
            BlobStore store,
            Machine machine,
            SpeedRating rating) {
        this.node = node;
        this.disk = disk;
        this.who = who;
        this.transport = transport;
        this.membership = membership;
        this.store = store;
        this.machine = machine;
        this.rating = rating;
    }

    int node() {
        return node;
    }

    /** Starts and stops hosts to match the leader's view. */
    synchronized void follow(View view) {
        for (long run : List.copyOf(byRun.keySet())) {
            if (!view.tags().containsKey(run) || hostOf(view.tags().get(run)) == null) {
                stop(run);
            }
        }
        // A run that has only gone back to the queue keeps its checkpoints.
        identities.forEach((run, identity) -> {
            if (!identity.equals(view.identities().get(run))) {
                store.endRun(run);
            }
        });
        identities = view.identities();
        // Packets were dropped while a node was unknown here, or were sent to a leader that has fallen.
        view.changed().stream().filter(NodeRecord::isLive).forEach(changed -> connectionReset(changed.node()));
        if (!view.leader().equals(leader)) {
            leader = view.leader();
            connectionReset(view.leader().address());
        }
        view.identities().forEach((run, identity) -> {
            // A node that was started with --twin runs nothing but twins.
            if (who.twin()) {
                store.identifyAsTwin(run);
            } else {
                store.identify(
                        run, identity, Objects.requireNonNull(view.serials().get(run)));
            }
        });
        startRunsOf(view);
        List<Early> waiting = List.copyOf(early);
        early.clear();
        earlyBytes = 0;
        for (Early packet : waiting) {
            if (hostOf(packet.label().run()) != null
                    || foreign.has(packet.label().run())
                    || RunTag.numberIn(packet.label().run()) > view.lastRun()) {
                receive(packet.label(), packet.packet(), Transit.NONE);
            }
        }
    }

    void receive(Label label, byte[] packet, Transit transit) {
        if (label.toNode() == node) {
            Hosted hosted = hostOf(label.run());
            if (hosted != null) {
                hosted.host().receive(label.fromNode(), packet, transit);
                if (hosted.host().isSpent()) {
                    renew(label.run(), hosted);
                }
            } else {
                receiveEarly(label, packet);
            }
        }
    }

    /** Takes the news that a packet is too large ever to come. */
    void outOfMemory(Label label, String why) {
        Hosted hosted = hostOf(label.run());
        if (hosted != null && label.toNode() == node) {
            hosted.host().outOfMemory(why);
        }
    }

    void connectionReset(Address peer) {
        if (!byRun.isEmpty()) {
            membership.directory().nodesAt(peer).forEach(this::connectionReset);
        }
    }

    /** Describes those of {@code runs} that are hosted here. It blocks for up to a second. */
    Map<Long, HostView> inspect(List<Long> runs) {
        Map<Long, CompletableFuture<HostView>> asked = new HashMap<>();
        byRun.forEach((run, tagged) -> {
            if (runs.contains(run)) {
                asked.put(run, tagged.hosted().host().inspect());
            }
        });
        Map<Long, HostView> views = new HashMap<>();
        asked.forEach((run, view) -> views.put(run, view.join()));
        return views;
    }

    Map<String, Long> counters(long run) {
        Tagged tagged = byRun.get(run);
        return tagged == null ? Map.of() : tagged.hosted().host().counters();
    }

    @Override
    public synchronized void close() {
        List.copyOf(byRun.keySet()).forEach(this::stop);
        foreign.follow(Set.of(), this::ports);
    }

    /** A run's first packets can outrun the news that it has begun. Those of a run that was queued wait for one view. */
    private synchronized void receiveEarly(Label label, byte[] packet) {
        if (hostOf(label.run()) != null) {
            receive(label, packet, Transit.NONE);
        } else if (foreign.has(label.run())) {
            foreign.receive(label.run(), packet);
        } else if (!stoppedTags.contains(label.run()) && earlyBytes + packet.length <= MOST_EARLY_BYTES) {
            early.add(new Early(label, packet));
            earlyBytes += packet.length;
        }
    }

    private void connectionReset(int peer) {
        byRun.values().forEach(tagged -> tagged.hosted().host().connectionReset(peer));
    }

    private @Nullable Hosted hostOf(long tag) {
        Tagged tagged = byRun.get(RunTag.numberIn(tag));
        return tagged != null && tagged.tag() == tag ? tagged.hosted() : null;
    }

    RunPorts.Ports ports(long tag) {
        return new RunPorts.Ports(
                new RunNetwork(tag, node, transport, membership.directory(), membership::lastLeader, rating::isSlow),
                store.forRun(RunTag.numberIn(tag)));
    }

    private void startRunsOf(View view) {
        Map<Long, BlobRef> foreignPlans = new HashMap<>();
        view.plans().forEach((run, plan) -> {
            long tag = Objects.requireNonNull(view.tags().get(run));
            if (byRun.containsKey(run)
                    || (!who.delegates()
                            && who.build().equals(view.builds().get(run))
                            && view.shareOf(run).includes(disk))) {
                byRun.computeIfAbsent(run, _ -> start(tag, plan));
            } else {
                foreignPlans.put(tag, plan);
            }
        });
        foreign.follow(foreignPlans.keySet(), tag -> {
            // The nodes below this one in the tree expect it to pass the plan on.
            store.spread(Objects.requireNonNull(foreignPlans.get(tag)));
            return ports(tag);
        });
    }

    private Tagged start(long tag, BlobRef plan) {
        store.spread(plan);
        RunPorts.Ports ports = ports(tag);
        return new Tagged(tag, machine.host(RunTag.numberIn(tag), node, plan, ports.network(), ports.blobs()));
    }

    private synchronized void renew(long tag, Hosted spent) {
        if (spent.equals(hostOf(tag))) {
            long run = RunTag.numberIn(tag);
            stop(run);
            Tagged fresh = start(tag, spent.host().plan());
            fresh.hosted().host().succeed(spent.host());
            byRun.put(run, fresh);
        }
    }

    private void stop(long run) {
        Tagged tagged = Objects.requireNonNull(byRun.remove(run));
        if (stoppedTags.add(tagged.tag()) && stoppedTags.size() > MOST_STOPPED_TAGS) {
            stoppedTags.removeFirst();
        }
        Hosted hosted = tagged.hosted();
        hosted.host().close();
        hosted.release().run();
        transport.dedicate(tagged.tag(), Set.of());
    }
}
