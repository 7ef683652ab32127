package idem.engine.host;

/**
 * What a node has learnt of one run's need for memory. It outlasts the run's hosts there, and the node's restarts. Any thread may call
 * it, and it allocates nothing.
 */
public final class MemoryHistory {
    /** A run that has got this far since a restart is not one that fits nowhere. */
    private static final int COMMITS_TO_FORGIVE = 16;

    private int restarts;
    private volatile boolean runsTasksInTurn;
    private volatile boolean isSharingTasks;
    private int latestCommit;
    private int commits;

    public MemoryHistory(int restarts, boolean runsTasksInTurn) {
        this.restarts = restarts;
        this.runsTasksInTurn = runsTasksInTurn;
    }

    /** Counts the node's recent restarts for a full heap that the run may have caused. */
    public synchronized int restarts() {
        return restarts;
    }

    public boolean runsTasksInTurn() {
        return runsTasksInTurn;
    }

    /** One does not count if it may have come of running tasks side by side. */
    public synchronized void countRestart() {
        restarts += isSharingTasks ? 0 : 1;
        heapFilled();
    }

    boolean isSharingTasks() {
        return isSharingTasks;
    }

    void tasksShared() {
        isSharingTasks = true;
    }

    void heapFilled() {
        if (isSharingTasks) {
            runsTasksInTurn = true;
            isSharingTasks = false;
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
