package idem.testkit.simulation;

import idem.engine.run.Progress;

/** Decides that a run is stuck: for a long time no fault has struck, and it has got no further than it had been. */
final class Watchdog {
    private static final long PATIENCE_NS = 600 * Timeline.SECOND;
    private static final long LOOK_EVERY_NS = 5 * Timeline.SECOND;

    private final Cluster cluster;
    private final Faults faults;
    private final long requestsInAll;
    private int faultsLeft;
    private int recoveries;
    private long furthest;
    private long mostTasks;
    private long movedNs;

    Watchdog(Cluster cluster, Faults faults, long requestsInAll) {
        this.cluster = cluster;
        this.faults = faults;
        this.requestsInAll = requestsInAll;
        look();
    }

    boolean isStuck() {
        return cluster.timeline.nowNs() - movedNs > PATIENCE_NS;
    }

    private void look() {
        Leader leader = cluster.log.leader();
        Progress progress = leader == null ? Progress.NONE : leader.progress();
        long served = Math.min(progress.requests(), requestsInAll);
        if (faults.left() != faultsLeft || served > furthest || progress.tasks() > mostTasks) {
            movedNs = cluster.timeline.nowNs();
        }
        // A recovery may have put the count back.
        boolean recovered = cluster.log.state().recoveries() != recoveries;
        furthest = recovered ? served : Math.max(furthest, served);
        mostTasks = recovered ? progress.tasks() : Math.max(mostTasks, progress.tasks());
        recoveries = cluster.log.state().recoveries();
        faultsLeft = faults.left();
        cluster.timeline.after(LOOK_EVERY_NS, this::look);
    }
}
