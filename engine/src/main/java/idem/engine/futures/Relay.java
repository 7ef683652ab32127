package idem.engine.futures;

import idem.engine.ports.Network;
import idem.engine.wire.PacketKind;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * A node's one subscriber for all its shards, and its branch of the trees that values come down. It is thread-safe.
 *
 * <pre>
 * SUBSCRIPTION | home shard | names ...
 * VALUES       | count | nodes to pass it on to | parcel
 * </pre>
 */
public final class Relay {
    /** A small value costs a hop more than a copy, and a large one the reverse. */
    private static final int SMALL_FAN_OUT = 32;

    private static final int LARGE_FAN_OUT = 4;
    private static final int SMALL_WORDS = 16 << 10;
    private static final int RECENT_WORDS = 1 << 20;
    private static final int RECENT_PARCELS = 256;
    private static final int RECENT_SENDS = 256;

    private final Network network;
    private final Surroundings surroundings;
    private final Map<FutureName, Set<Integer>> wantedBy = new HashMap<>();

    /** For shards that see a future just after its value came, so that it need not come again. */
    private final Map<FutureName, Parcel> recent = new HashMap<>();

    private final Deque<Parcel> recentOldestFirst = new ArrayDeque<>();

    /** A node in the middle of a tree is not the home, so those below it would not know to ask again. */
    private final Deque<Sent> recentSends = new ArrayDeque<>();

    private long recentWords;
    private long valuesReceived;

    private record Sent(int node, byte[] packet) {}

    /** The relay's view of its node. No method may block, or call the relay. */
    public interface Surroundings {
        int homeShard(FutureName name);

        int nodeOf(int shard);

        void deliver(Parcel parcel, BitSet shards);
    }

    public Relay(Network network, Surroundings surroundings) {
        this.network = network;
        this.surroundings = surroundings;
    }

    /** Subscribes to whichever of {@code wanted} no other shard here has. */
    public synchronized void changeWants(int shard, Collection<FutureName> satisfied, Collection<FutureName> wanted) {
        for (FutureName name : satisfied) {
            wantedBy.computeIfPresent(name, (_, shards) -> shards.remove(shard) && shards.isEmpty() ? null : shards);
        }
        List<FutureName> fresh = new ArrayList<>();
        Parcel delivered = null;
        for (FutureName name : wanted) {
            Parcel parcel = recent.get(name);
            if (parcel == null) {
                Set<Integer> shards = wantedBy.computeIfAbsent(name, _ -> new TreeSet<>());
                if (shards.add(shard) && shards.size() == 1) {
                    fresh.add(name);
                }
            } else if (!parcel.equals(delivered)) {
                var only = new BitSet();
                only.set(shard);
                surroundings.deliver(parcel, only);
                delivered = parcel;
            }
        }
        subscribe(fresh);
    }

    /** Subscribes again at the homes whose nodes are chosen, because a subscription or its answer may have been lost. */
    public synchronized void resubscribe(IntPredicate nodes) {
        subscribe(wantedBy.keySet().stream()
                .filter(name -> nodes.test(surroundings.nodeOf(surroundings.homeShard(name))))
                .toList());
    }

    /** Repeats whatever may have been lost on the way to or from {@code peer}. */
    public synchronized void connectionReset(int peer) {
        resubscribe(home -> home == peer);
        recentSends.stream().filter(sent -> sent.node == peer).forEach(sent -> network.toHost(peer, sent.packet));
    }

    /** Forgets a shard that no longer runs here. */
    public synchronized void dismiss(int shard) {
        wantedBy.values().removeIf(shards -> shards.remove(shard) && shards.isEmpty());
    }

    /** Takes a VALUES packet: passes it down the tree, and to the shards here that want any of it. */
    public void receive(byte[] packet) {
        WordCursor in = new WordCursor(packet).seek(1);
        List<Integer> below = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            below.add(in.getInt());
        }
        Parcel parcel = Parcel.read(in);
        spread(parcel, below);
        deliver(parcel);
    }

    /** Counts the values that have come to this node by subscription. */
    public synchronized long valuesReceived() {
        return valuesReceived;
    }

    void spread(Parcel parcel, List<Integer> nodes) {
        int branches = Math.min(nodes.size(), parcel.contents().length <= SMALL_WORDS ? SMALL_FAN_OUT : LARGE_FAN_OUT);
        for (int branch = 0; branch < branches; branch++) {
            List<Integer> subtree =
                    nodes.subList(branch * nodes.size() / branches, (branch + 1) * nodes.size() / branches);
            var out = new WordBuffer().putInt(PacketKind.VALUES.code()).putInt(subtree.size() - 1);
            subtree.subList(1, subtree.size()).forEach(out::putInt);
            parcel.write(out);
            var sent = new Sent(subtree.getFirst(), out.toBytes());
            if (parcel.contents().length <= RECENT_WORDS / RECENT_SENDS) {
                remember(sent);
            }
            network.toHost(sent.node, sent.packet);
        }
    }

    private synchronized void remember(Sent sent) {
        if (recentSends.size() == RECENT_SENDS) {
            recentSends.removeFirst();
        }
        recentSends.addLast(sent);
    }

    private synchronized void deliver(Parcel parcel) {
        valuesReceived += parcel.names().size();
        var shards = new BitSet();
        for (FutureName name : parcel.names()) {
            Set<Integer> wanting = wantedBy.remove(name);
            if (wanting != null) {
                wanting.forEach(shards::set);
            }
        }
        surroundings.deliver(parcel, shards);
        if (parcel.goodUntil() == Parcel.FOR_EVER) {
            remember(parcel);
        }
    }

    private void remember(Parcel parcel) {
        while (!recentOldestFirst.isEmpty()
                && (recentWords > RECENT_WORDS || recentOldestFirst.size() >= RECENT_PARCELS)) {
            Parcel oldest = recentOldestFirst.removeFirst();
            recentWords -= oldest.contents().length;
            oldest.names().forEach(recent::remove);
        }
        recentOldestFirst.addLast(parcel);
        recentWords += parcel.contents().length;
        parcel.names().forEach(name -> recent.put(name, parcel));
    }

    private void subscribe(List<FutureName> names) {
        Map<Integer, WordBuffer> byHome = new TreeMap<>();
        for (FutureName name : names) {
            name.write(byHome.computeIfAbsent(
                    surroundings.homeShard(name),
                    home -> new WordBuffer()
                            .putInt(PacketKind.SUBSCRIPTION.code())
                            .putInt(home)));
        }
        byHome.forEach((home, out) -> network.toHost(surroundings.nodeOf(home), out.toBytes()));
    }
}
