package idem.engine.host;

import idem.engine.run.Progress;
import idem.engine.scheduling.Demand;
import idem.engine.shard.Shard;
import idem.engine.tasks.NextTask;

/**
 * What a shard last showed of itself to its host. The worker that has the shard writes it, at three points of a turn, and any
 * thread may read it. Two values that are read one after the other may come from different turns.
 *
 * <p>It is not one immutable value, since that would be a new object at each of those points, and the JVM runs without escape
 * analysis. What is noted before the objects run can't wait for the end of the turn, which may be minutes away.
 */
final class ShardStatus {
    private static final int SLICES_BETWEEN_COUNTS = 8;

    private volatile boolean empty;
    private volatile boolean beginsEmpty;
    private volatile long exposureNs;
    private volatile int accountedEpoch;

    private volatile long lendableNs;
    private volatile boolean wantsSuccessor;
    private volatile boolean idle;
    private volatile Progress progress = Progress.NONE;
    private volatile long activity;

    private volatile Demand demand = Demand.ONLY_MAIL;

    /** Only the worker uses it. */
    private int slices;

    /** Notes that it starts with no objects. Any thread may call it, since another shard may never let it have a worker. */
    void noteBeginsEmpty() {
        beginsEmpty = true;
    }

    /** Notes how the shard stands once it has had its mail, and its backlog has been counted. */
    void noteMailTaken(Shard running) {
        empty = running.isEmpty();
        exposureNs = running.exposureNs();
        // This comes last, so that whoever sees the epoch also sees an exposure and a backlog that are trimmed to it.
        accountedEpoch = running.epoch();
    }

    /** Notes how the shard stands once its objects have run. */
    void noteTurnTaken(Shard running) {
        lendableNs = running.lendableNs();
        wantsSuccessor = running.wantsSuccessor();
        idle = running.isIdle();
        long now = running.activity();
        if (now != activity && (idle || ++slices % SLICES_BETWEEN_COUNTS == 0)) {
            progress = running.progress();
        }
        activity = now;
    }

    /** Notes what the shard wants a worker for as it gives one up. */
    void noteDemand(Demand next) {
        demand = next;
    }

    /** Says whether the shard is known never to have had an object. */
    boolean isEmpty() {
        return isStarted() ? empty : beginsEmpty;
    }

    long exposureNs() {
        return exposureNs;
    }

    /** Returns the epoch in which it last took its mail, or 0. */
    int accountedEpoch() {
        return accountedEpoch;
    }

    /** Says whether its state has been restored, and it has had its first events. */
    boolean isStarted() {
        return accountedEpoch > 0;
    }

    long lendableNs() {
        return lendableNs;
    }

    boolean wantsSuccessor() {
        return wantsSuccessor;
    }

    boolean isIdle() {
        return idle;
    }

    long activity() {
        return activity;
    }

    Progress progress() {
        return progress;
    }

    /** Says whether its last slice left objects that could run. */
    boolean objectsWait() {
        return demand.objects();
    }

    /** Says whether its last slice left work undone. */
    boolean isBehind() {
        Demand last = demand;
        return last.objects() || last.task() != null;
    }

    /** Says whether the shard has tasks, none of which is awaited yet. */
    boolean isAhead() {
        NextTask task = demand.task();
        return task != null && !task.awaited();
    }
}
