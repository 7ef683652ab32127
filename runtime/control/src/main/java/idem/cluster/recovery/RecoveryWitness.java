package idem.cluster.recovery;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.protocol.ClusterStatus;
import java.util.Optional;
import java.util.function.Supplier;

/** The part in a recovery of a witness, which is a place outside the cluster that every client consults before it believes an answer. */
public interface RecoveryWitness {
    /** Stands in where a cluster has no witness. */
    RecoveryWitness NONE = new RecoveryWitness() {
        @Override
        public boolean hasSeenMoreThan(Supplier<Optional<ClusterStatus>> group) {
            return false;
        }

        @Override
        public boolean canFence() {
            return false;
        }

        @Override
        public boolean fence() {
            return false;
        }

        @Override
        public HoldsAndCancels holdsAndCancels() {
            return HoldsAndCancels.NONE;
        }

        @Override
        public void acknowledge(ClusterStatus recovered) {}
    };

    /** Says whether clients have been told of a state that a group lacks, or may lack, since it gives no status. It changes nothing. */
    boolean hasSeenMoreThan(Supplier<Optional<ClusterStatus>> group);

    /** Says whether the old group's clients are sure to consult it. It changes nothing. */
    boolean canFence();

    /** Has clients refuse every history until this recovery has ended, and says whether that has fenced the old group. */
    boolean fence();

    /** Returns all that clients have been told of, as far as it can be read. */
    HoldsAndCancels holdsAndCancels();

    /** Has clients accept the recovered history. Those that met the fence are waiting for this. */
    void acknowledge(ClusterStatus recovered);
}
