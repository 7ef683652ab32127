package idem.engine.serving;

import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the memory that a shard's objects fill by running ahead of a future.
 *
 * <p>An object runs <em>ahead</em> when it serves requests that carry a future for which others in its shard are waiting. If it turns
 * each into many, and their receivers then wait too, all that has only left the cache and entered the next checkpoint. So once
 * enough has piled up that way, such objects are <em>deferred</em> until the future has its value. Work that is dear for its size
 * earns more room, since it is worth doing on a core that would be idle.
 *
 * <p>The future may depend on the very objects that are deferred. So nothing counts as piled up if its receivers send anything on,
 * every deferral times out, and deferrals that keep timing out become ever rarer.
 */
final class RunAhead {
    private static final long LEAST_TIMEOUT_NS = 1_000_000_000;
    private static final long MOST_TIMEOUT_NS = 8 * LEAST_TIMEOUT_NS;

    /** Running ahead may fill a shard's room for queues, divided by this. */
    private static final int ROOM_DIVISOR = 64;

    /** A few times what it costs to promote a byte, and to store it in a checkpoint. */
    private static final int NS_PER_BYTE = 25;

    private static final int BACKOFF = 4;

    private final long roomBytes;
    private final Set<ActiveObject> deferred = new LinkedHashSet<>();

    /** The future that objects last ran ahead of. */
    private FutureName future = new FutureName(ActiveObject.NOBODY, 0);

    private long futureSinceNs;
    private long piledBytes;
    private long deferrals;
    private long deferredSinceNs;

    /** About two of the program's rounds. */
    private long timeoutNs = LEAST_TIMEOUT_NS;

    /** Whether the last object to have a turn without having been fed ran ahead in it. */
    private boolean isAhead;

    /** For so many futures, counting the present one, nobody is deferred. */
    private long exemptFutures;

    private long nextExemption = 1;

    RunAhead(long queueBytes, long nowNs) {
        futureSinceNs = nowNs;
        roomBytes = queueBytes / ROOM_DIVISOR;
    }

    int deferredObjects() {
        return deferred.size();
    }

    boolean isDeferred(ActiveObject object) {
        return deferred.contains(object);
    }

    /** Hears that an object which was not fed begins a turn. */
    void beginFeeding() {
        isAhead = false;
    }

    /** Says whether that object must end its turn, rather than serve requests that carry an {@code awaited} future. */
    boolean defers(ActiveObject object, Cell awaited, long nowNs) {
        if (deferred.isEmpty()) {
            follow(awaited, nowNs);
            if (piledBytes <= roomBytes || exemptFutures > 0) {
                isAhead = true;
                return false;
            }
            deferredSinceNs = nowNs;
            long number = ++deferrals;
            awaited.whenChanged(() -> endDeferral(number));
        }
        deferred.add(object);
        return true;
    }

    /** Hears that its turn has added so much to the shard's queues. */
    void fed(long bytes) {
        piledBytes += isAhead ? bytes : 0;
    }

    /** Hears that one of the objects which it fed has sent something. */
    void passedOn() {
        piledBytes = isAhead ? 0 : piledBytes;
    }

    /** Hears how long a slice took. */
    void worked(long ns) {
        piledBytes -= isAhead ? ns / NS_PER_BYTE : 0;
    }

    void tick(long nowNs) {
        if (!deferred.isEmpty() && nowNs - deferredSinceNs >= timeoutNs) {
            exemptFutures = nextExemption;
            nextExemption *= BACKOFF;
            release();
        }
    }

    private void follow(Cell awaited, long nowNs) {
        if (awaited.number() != future.number() || awaited.caller() != future.caller()) {
            future = awaited.name();
            timeoutNs = Math.clamp(2 * (nowNs - futureSinceNs), LEAST_TIMEOUT_NS, MOST_TIMEOUT_NS);
            futureSinceNs = nowNs;
            piledBytes = 0;
            exemptFutures = Math.max(0, exemptFutures - 1);
        }
    }

    private void endDeferral(long number) {
        if (number == deferrals && !deferred.isEmpty()) {
            nextExemption = 1;
            release();
        }
    }

    private void release() {
        deferred.forEach(ActiveObject::run);
        deferred.clear();
    }
}
