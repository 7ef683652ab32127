package idem.cluster.twin;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunRecord;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/** Divides a cluster's nodes between ordinary runs and their twins, so that no machine computes for both. */
public final class Sides {
    private final Set<String> ordinaryMachines;

    public Sides(Collection<NodeRecord> nodes) {
        ordinaryMachines = nodes.stream().anyMatch(node -> node.who().twin())
                ? nodes.stream()
                        .filter(node -> !node.who().twin() && !node.standing().isRetired())
                        .map(node -> node.who().machine())
                        .collect(Collectors.toSet())
                : Set.of();
    }

    public boolean runsOrdinaryRuns(NodeRecord node) {
        return node.computes() && !node.who().twin();
    }

    /** Says whether a node is on a run's side, whatever its build. */
    public boolean isOnSideOf(RunRecord run, NodeRecord node) {
        return run.isTwin() ? runsTwins(node) : runsOrdinaryRuns(node);
    }

    public boolean runsTwins(NodeRecord node) {
        return node.computes()
                && node.who().twin()
                && !ordinaryMachines.contains(node.who().machine());
    }
}
