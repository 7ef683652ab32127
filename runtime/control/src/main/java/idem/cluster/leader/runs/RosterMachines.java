package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.ledger.NodeRecord;
import idem.engine.coordinator.SpotChecks;
import java.util.Optional;

/** Tells spot checks what the leader knows of the nodes. */
record RosterMachines(Term term) implements SpotChecks.Machines {
    @Override
    public String machineOf(int node) {
        return find(node).map(record -> record.who().machine()).orElse("");
    }

    @Override
    public String describe(int node) {
        return term.ledger().roster().describeMachine(node);
    }

    @Override
    public boolean leads(int node) {
        return find(node)
                .filter(record -> record.address().equals(term.leader().address()))
                .isPresent();
    }

    private Optional<NodeRecord> find(int node) {
        return term.ledger().roster().disks().stream()
                .filter(record -> record.node() == node)
                .findAny();
    }
}
