package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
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

    /** All workers may vanish at once, and a server or a zone with them. */
    private static final int COPIES_ON_SERVERS = 2;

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

    /** The disk itself comes first, and then servers. A zone or a machine has two copies only if there is no other. */
    List<NodeRecord> of(int disk) {
        List<NodeRecord> ranked = staying.stream()
                .sorted(Comparator.comparing((NodeRecord node) -> node.disk() != disk)
                        .thenComparingLong(node -> new SplittableRandom(((long) disk << 32) + node.disk()).nextLong()))
                .toList();
        List<NodeRecord> chosen = new ArrayList<>();
        while (chosen.size() < Math.min(COPIES, ranked.size())) {
            chosen.add(Collections.min(ranked, bestBeside(chosen, disk)));
        }
        return chosen;
    }

    int servers() {
        return (int) staying.stream().filter(NodeRecord::isServer).count();
    }

    private static Comparator<NodeRecord> bestBeside(List<NodeRecord> chosen, int disk) {
        List<String> serversZones = chosen.stream()
                .filter(NodeRecord::isServer)
                .map(node -> node.who().zone())
                .toList();
        List<String> machines =
                chosen.stream().map(node -> node.who().machine()).toList();
        return Comparator.<NodeRecord, Boolean>comparing(chosen::contains)
                .thenComparing(node -> node.disk() != disk)
                .thenComparing(node -> !node.isServer() && serversZones.size() < COPIES_ON_SERVERS)
                .thenComparing(node -> serversZones.contains(node.who().zone()))
                .thenComparing(node -> machines.contains(node.who().machine()));
    }
}
