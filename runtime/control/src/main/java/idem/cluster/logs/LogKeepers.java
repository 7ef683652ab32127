package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Says which nodes are to keep the lines that were written on a disk. All nodes agree on it, so copies don't spread, and a
 * node that comes or goes changes the keepers of only a few disks' lines.
 */
record LogKeepers(List<NodeRecord> staying) {
    private static final int COPIES = 3;

    static LogKeepers among(Collection<NodeRecord> nodes) {
        return new LogKeepers(nodes.stream().filter(NodeRecord::stays).toList());
    }

    /** Adds the nodes that are next in line, in place of those keepers that are {@code failing}. */
    List<NodeRecord> of(int disk, Set<Integer> failing) {
        var sound = new LogKeepers(
                staying.stream().filter(node -> !failing.contains(node.node())).toList());
        return Stream.concat(sound.of(disk).stream(), of(disk).stream())
                .distinct()
                .toList();
    }

    /** The disk itself comes first, and a machine has two copies only if there is no other. */
    List<NodeRecord> of(int disk) {
        List<NodeRecord> ranked = staying.stream()
                .sorted(Comparator.comparing((NodeRecord node) -> node.disk() != disk)
                        .thenComparingLong(node -> new SplittableRandom(((long) disk << 32) + node.disk()).nextLong()))
                .toList();
        Set<String> machines = new HashSet<>();
        return Stream.concat(
                        ranked.stream().filter(node -> machines.add(node.who().machine())), ranked.stream())
                .distinct()
                .limit(COPIES)
                .toList();
    }
}
