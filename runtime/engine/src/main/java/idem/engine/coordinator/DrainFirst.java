package idem.engine.coordinator;

import java.util.OptionalLong;

/**
 * Lets a drain go ahead of checkpoints that don't come, as while an object is in a long call. Shards move only between a commit and the next
 * call, so the call is abandoned, and the next is put off until they have moved. Nor does a drain wait long for replays. The coordinator calls it under its own lock.
 */
final class DrainFirst {
    /** It doubles with each call that is abandoned for one drain, so checkpoints that are only slow are taken in the end. */
    private static final long FIRST_PATIENCE_NS = 8_000_000_000L;

    /** A search may be 10 s away, and a shard that can't be sealed moves 8 s after that. */
    private static final long MOST_PUT_OFF_NS = 24_000_000_000L;

    /** Few replays take longer to agree, unless further losses keep coming. */
    private static final long MOST_WAIT_FOR_CALM_NS = 3_000_000_000L;

    private OptionalLong drainingSinceNs = OptionalLong.empty();
    private long patienceNs = FIRST_PATIENCE_NS;

    /** The epoch whose call was last abandoned, or 0 once the next may be made. */
    private int abandonedIn;

    private long abandonedNs;

    /** Says whether to abandon a call that has been open for so long, while a draining node has shards. */
    boolean abandons(int epoch, long openNs, long nowNs) {
        if (epoch != abandonedIn) {
            if (openNs < patienceNs) {
                return false;
            }
            patienceNs *= 2;
            abandonedIn = epoch;
        }
        abandonedNs = nowNs;
        return true;
    }

    /** Says whether a drain of which {@link #putsCallOff} has heard should go ahead though it is a bad time for moves. */
    boolean isOverdue(long nowNs) {
        return nowNs - drainingSinceNs.orElse(nowNs) >= MOST_WAIT_FOR_CALM_NS;
    }

    /** Says whether the next call must wait, given whether a draining node still has shards. */
    boolean putsCallOff(boolean isDraining, long nowNs) {
        drainingSinceNs = isDraining ? OptionalLong.of(drainingSinceNs.orElse(nowNs)) : OptionalLong.empty();
        if (!isDraining) {
            abandonedIn = 0;
            patienceNs = FIRST_PATIENCE_NS;
        }
        return abandonedIn > 0 && nowNs - abandonedNs < MOST_PUT_OFF_NS;
    }
}
