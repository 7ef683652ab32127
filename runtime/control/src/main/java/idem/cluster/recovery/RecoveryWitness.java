package idem.cluster.recovery;

import idem.cluster.ledger.HoldsAndCancels;

/** The part in a recovery of a witness, which is a place outside the cluster that every client consults before it believes an answer. */
public interface RecoveryWitness {
    /** Stands in where a cluster has no witness. */
    RecoveryWitness NONE = new RecoveryWitness() {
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
    };

    /** Says whether the old group's clients are sure to consult it. It changes nothing. */
    boolean canFence();

    /** Has clients refuse every history until this recovery has ended, and says whether that has fenced the old group. */
    boolean fence();

    /** Returns all that clients have been told of, as far as it can be read. */
    HoldsAndCancels holdsAndCancels();
}
