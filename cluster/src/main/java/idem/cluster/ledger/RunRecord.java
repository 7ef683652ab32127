package idem.cluster.ledger;

import idem.engine.run.Phase;
import idem.engine.run.RunState;

/**
 * A run.
 *
 * @param id counts up from 1
 * @param token drawn at random by the client, so that a submission that is sent twice makes one run
 */
public record RunRecord(long id, String token, Origin origin, RunState state) {
    public boolean isRunning() {
        return state.phase() == Phase.RUNNING;
    }
}
