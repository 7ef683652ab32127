package idem.engine.host;

import idem.engine.protocol.Direction;
import idem.engine.run.Owner;
import idem.engine.shard.RunView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** What a host knows of the run's epoch and of who owns which shard. The host changes it under its own lock, and any thread may read it. */
final class Ownership {
    private volatile RunView runView = RunView.UNKNOWN;

    /** It is replaced, and never changed. */
    private volatile BitSet ownerNodes = new BitSet();

    Direction.Standing standing() {
        return runView.standing();
    }

    int epoch() {
        return standing().epoch();
    }

    /** Lists the owners by shard. It is empty until the first view. */
    List<Owner> owners() {
        return runView.owners();
    }

    boolean isOwner(int node) {
        return ownerNodes.get(node);
    }

    /** Works out the {@link RunView} that a coordinator's view leads to, and changes nothing. */
    RunView after(Direction.Standing standing, Map<Integer, Owner> changes) {
        return new RunView(standing, changes.isEmpty() ? owners() : ownersAfter(changes));
    }

    void see(RunView next) {
        runView = next;
    }

    /** Notes which nodes own shards now, and returns those that no longer do. */
    BitSet followNodes(List<Owner> owners) {
        var emptied = (BitSet) ownerNodes.clone();
        var nodes = new BitSet();
        owners.stream().mapToInt(Owner::node).forEach(nodes::set);
        ownerNodes = nodes;
        emptied.andNot(nodes);
        return emptied;
    }

    private List<Owner> ownersAfter(Map<Integer, Owner> changes) {
        List<Owner> owners = new ArrayList<>(owners());
        changes.forEach((shard, owner) -> {
            // The first view names every shard, in order.
            if (shard == owners.size()) {
                owners.add(owner);
            } else {
                owners.set(shard, owner);
            }
        });
        return owners;
    }
}
