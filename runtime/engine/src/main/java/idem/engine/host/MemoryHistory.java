package idem.engine.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node has learnt of one run's need for memory. It outlasts the run's hosts there, and the node's restarts. Any thread may call
 * it, and it allocates nothing.
 */
public final class MemoryHistory {
    /** A run that has got this far since a restart is not one that fits nowhere. */
    private static final int COMMITS_TO_FORGIVE = 16;

    /** The first commit that is seen after the heap has filled may be the one that the run goes back to. */
    private static final int COMMITS_TO_KEEP_TASKS = 2;

    private int restarts;
    private volatile boolean economizes;
    private volatile boolean hasSpareRoom;
    private volatile boolean isBesideStragglers;
    private int latestCommit;
    private int commits;
    private int commitsWhenFilled;
    private volatile @Nullable Tenants tenants;
    private volatile @Nullable Tenants culprits;

    /** The shards that a lack of memory in an epoch is put down to. */
    public record Tenants(int epoch, List<Integer> shards) {}

    public MemoryHistory(int restarts, boolean economizes) {
        this(restarts, economizes, null);
    }

    public MemoryHistory(int restarts, boolean economizes, @Nullable Tenants culprits) {
        this.culprits = culprits;
        this.restarts = restarts;
        this.economizes = economizes;
    }

    /** Counts the node's recent restarts for a full heap that the run may have caused. */
    public synchronized int restarts() {
        return restarts;
    }

    /** Says whether the run is given no spare room here: none for tasks side by side, longer logs, tapes or remembered replies. */
    public boolean economizes() {
        return economizes;
    }

    /** Returns the shards that restarted the node, until a host has taken it on to report them. */
    public @Nullable Tenants culprits() {
        return culprits;
    }

    /**
     * One does not count if it may have come of spare room that the run had taken, or of {@link Stragglers}.
     *
     * @param isToBlame whether the node would have stopped this run, had it had the memory to do so
     */
    public synchronized void countRestart(boolean isToBlame) {
        boolean counts = !hasSpareRoom && !isBesideStragglers;
        culprits = isToBlame && counts ? tenants : null;
        restarts += counts ? 1 : 0;
        heapFilled();
    }

    synchronized void forgiveRestarts() {
        restarts = 0;
    }

    void seeStragglers(boolean areAny) {
        isBesideStragglers = areAny;
    }

    void seeTenants(@Nullable Tenants present) {
        tenants = present;
    }

    synchronized @Nullable Tenants takeCulprits() {
        Tenants taken = culprits;
        culprits = null;
        return taken;
    }

    boolean hasSpareRoom() {
        return hasSpareRoom;
    }

    /** Hears that the run has spent memory to save time. If the heap fills, it goes on without that. */
    void spareRoomUsed() {
        hasSpareRoom = true;
    }

    /** Says whether a shard that starts now must begin its half-done tasks again. If each did, long tasks might never end. */
    synchronized boolean restartsTasks() {
        return economizes && commits < commitsWhenFilled + COMMITS_TO_KEEP_TASKS;
    }

    synchronized void heapFilled() {
        if (hasSpareRoom) {
            commitsWhenFilled = commits;
            economizes = true;
            hasSpareRoom = false;
            tenants = null;
        }
    }

    synchronized void seeCommit(int epoch) {
        if (epoch > latestCommit) {
            latestCommit = epoch;
            if (++commits == COMMITS_TO_FORGIVE) {
                restarts = 0;
            }
        }
    }
}
