package idem.cluster.transport;

import idem.verifier.stored.Tag;

/**
 * Names a run as surely as its identity does, but in a sequence, so that a range can stand for many runs. Two histories of a cluster
 * may give the same number, but no two leaders share a draw. A recovery that renumbers a run leaves its serial alone.
 *
 * @param nonce the random number of the leader that accepted the run, or 0 if an earlier build did
 * @param number which that leader gave it
 */
public record RunSerial(@Tag(1) long nonce, @Tag(2) long number) {
    public static final RunSerial NONE = new RunSerial(0, 0);

    public boolean isKnown() {
        return nonce != 0;
    }
}
