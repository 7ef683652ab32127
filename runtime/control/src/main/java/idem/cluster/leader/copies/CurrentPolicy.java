package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.ReplicationPolicy;
import idem.cluster.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's {@link ReplicationPolicy}, which is made anew when the nodes or the voters change. Only the control thread may call it. */
public final class CurrentPolicy {
    private final Term term;
    private final int firstVoters;
    private @Nullable Roster roster;
    private List<Address> voters = List.of();
    private List<Address> expected = List.of();
    private boolean binding;
    private ReplicationPolicy policy = ReplicationPolicy.EMPTY;

    /** Is told how many voters the cluster began with, or 0 after a recovery, which ends only when its nodes have joined. */
    public CurrentPolicy(Term term, int firstVoters) {
        this.term = term;
        this.firstVoters = firstVoters;
    }

    /** Takes note of who is to vote after the coming change, or that none is coming. No save waits for them yet. */
    public void expect(List<Address> next) {
        binding = false;
        if (!next.equals(expected)) {
            expected = next;
            roster = null;
        }
    }

    /** Has every save need the {@link ReplicationPolicy#nextQuorum} too. */
    public void bind() {
        binding = true;
    }

    public boolean isBinding() {
        return binding;
    }

    public List<Address> expected() {
        return expected;
    }

    public ReplicationPolicy get() {
        return of(term.ledger().roster());
    }

    /** Both lists count while the replicas change. They differ by one replica at most each way, so a majority of them all meets every majority of either. */
    public ReplicationPolicy of(Roster nextRoster) {
        List<Address> nextVoters = term.voter().configuration().all().stream()
                .map(VoterId::address)
                .distinct()
                .toList();
        if (!nextRoster.equals(roster) || !nextVoters.equals(voters)) {
            roster = nextRoster;
            voters = nextVoters;
            // The voters elect a leader before they join.
            long joined = nextRoster.disks().stream()
                    .filter(node -> !node.address().isAttached())
                    .count();
            int awaited = (int) Math.max(0, firstVoters - joined);
            policy = Roster.policyOf(nextRoster.disks(), nextVoters, expected, awaited);
        }
        return policy;
    }
}
