package idem.cluster.input;

import idem.cluster.transport.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Arranges the nodes that want a chunk at about the same time in a tree, in the order in which they ask. The first few go to the
 * holders. Each of the others goes to one that asked before it, so there are no cycles. It is thread-safe.
 */
final class ChunkTracker {
    private static final int FAN_OUT = 3;
    private static final int MOST_CHUNKS = 128;

    /** Nodes that asked longer ago may have dropped the chunk. */
    private static final long REMEMBERED_NS = TimeUnit.MINUTES.toNanos(1);

    private record Tree(long sinceNs, List<Address> readers) {}

    private final SequencedMap<String, Tree> trees = new LinkedHashMap<>();

    /** Returns the node that {@code reader} should ask, or nothing if it should ask the holders. */
    synchronized Optional<Address> refer(String sha256, Address reader, long nowNs) {
        trees.values().removeIf(tree -> nowNs - tree.sinceNs() > REMEMBERED_NS);
        List<Address> readers = trees.computeIfAbsent(sha256, _ -> new Tree(nowNs, new ArrayList<>()))
                .readers();
        if (trees.size() > MOST_CHUNKS) {
            trees.pollFirstEntry();
        }
        if (!readers.contains(reader)) {
            readers.add(reader);
        }
        int parent = readers.indexOf(reader) / FAN_OUT - 1;
        return parent < 0 ? Optional.empty() : Optional.of(readers.get(parent));
    }
}
