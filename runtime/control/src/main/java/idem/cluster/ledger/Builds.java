package idem.cluster.ledger;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says which builds a cluster's nodes have. */
public final class Builds {
    private Builds() {}

    /** Counts the nodes that are not retired, by {@link NodeIdentity#build}. An imported record names none, and is left out. */
    public static SortedMap<String, Long> count(List<NodeRecord> nodes) {
        return nodes.stream()
                .filter(node ->
                        !node.standing().isRetired() && !node.who().build().isEmpty())
                .collect(Collectors.groupingBy(node -> node.who().build(), TreeMap::new, Collectors.counting()));
    }

    /** Says why a client of some build can't submit, if so. */
    public static Optional<String> objectionTo(String build, List<NodeRecord> nodes) {
        Set<String> known = count(nodes).keySet();
        return known.isEmpty() || known.contains(build)
                ? Optional.empty()
                : Optional.of("no node has this client's build, " + build + ", but only " + String.join(" and ", known)
                        + " (Idem/JDK/time zones and other data); submit with the same Idem and JDK as a node's,"
                        + " so that `idem --version` is equal on both");
    }
}
