package idem.cluster.leader.builds;

import idem.cluster.ledger.NodeRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides whether a run should leave the build that it is pinned to, as a pure function. Leaving costs it all its work so far, so it
 * stays for as long as it can go on. It never leaves for fewer cores than it may get back. See journal/rolling-upgrades.md.
 *
 * @param pinned the run's {@link idem.cluster.ledger.Origin#buildId}
 * @param nodes those on the run's side that are not retired
 */
record BuildPolicy(String pinned, List<NodeRecord> nodes) {
    /** Long enough for a machine or a switch to reboot. */
    static final long PATIENCE_MS = 180_000;

    /** Says whether a node that nobody means to stop can run it now. */
    boolean hasNode() {
        return own().anyMatch(NodeRecord::stays);
    }

    /** Says whether no node has its build, not even one that is down or draining. */
    boolean isBuildGone() {
        return own().findAny().isEmpty();
    }

    /**
     * Returns the build on which the run should start again, if any.
     *
     * @param stuckMs for how long it has had no node, or too little memory on those that it has
     */
    Optional<String> nextBuild(long stuckMs) {
        List<NodeRecord> expected = own().filter(node -> !node.draining()).toList();
        boolean mayReturn = expected.stream().anyMatch(node -> !node.isLive());
        if (stuckMs <= (mayReturn ? PATIENCE_MS : 0)) {
            return Optional.empty();
        }
        int ownCores = expected.stream().mapToInt(node -> node.who().cores()).sum();
        Map<String, Integer> coresByBuild = new TreeMap<>();
        staying()
                .forEach(node ->
                        coresByBuild.merge(node.who().build(), node.who().cores(), Integer::sum));
        return coresByBuild.entrySet().stream()
                .filter(build -> build.getValue() > ownCores)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    /** Leaves out the imported records of processes that named no build, which seem live until their nodes have joined again. */
    List<NodeRecord> staying() {
        return nodes.stream()
                .filter(node -> node.stays() && !node.who().build().isEmpty())
                .toList();
    }

    private Stream<NodeRecord> own() {
        return nodes.stream().filter(node -> node.who().build().equals(pinned));
    }
}
