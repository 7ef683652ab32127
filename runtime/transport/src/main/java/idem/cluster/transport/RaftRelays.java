package idem.cluster.transport;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes that pass on the calls of this one's replicas, or might. Those calls can't follow the grid, which needs a leader. It is thread-safe. */
public final class RaftRelays {
    private static final int MOST_CANDIDATES = 4;

    private final Map<Address, Address> byPeer = new ConcurrentHashMap<>();
    private final SequencedSet<Address> candidates = new LinkedHashSet<>();

    public Optional<Address> to(Address peer) {
        return Optional.ofNullable(byPeer.get(peer));
    }

    public void use(Address goBetween, Address peer) {
        byPeer.put(peer, goBetween);
    }

    public void goDirectly(Address peer) {
        byPeer.remove(peer);
    }

    /** Takes note of a node that is looking for the leader. It may have neither joined nor any replica. */
    public synchronized void heardFrom(Address node) {
        candidates.addLast(node);
        if (candidates.size() > MOST_CANDIDATES) {
            candidates.removeFirst();
        }
    }

    public synchronized List<Address> candidates() {
        return List.copyOf(candidates);
    }
}
