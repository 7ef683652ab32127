package idem.testkit.simulation;

/**
 * Decides that a run is stuck, counting from its last fault: nothing at all has happened for a long time, or, since one
 * method may run for long, no new request has been served for far longer.
 */
final class Watchdog {
    private static final long STILL_NS = 600 * Timeline.SECOND;
    private static final long FRUITLESS_NS = 40 * STILL_NS;
    private static final long LOOK_EVERY_NS = 5 * Timeline.SECOND;

    private final Cluster cluster;
    private final Faults faults;
    private final long requestsInAll;
    private int faultsLeft;
    private int recoveries;
    private long activity;
    private long furthest;
    private long activeNs;
    private long advancedNs;

    Watchdog(Cluster cluster, Faults faults, long requestsInAll) {
        this.cluster = cluster;
        this.faults = faults;
        this.requestsInAll = requestsInAll;
        look();
    }

    boolean isStuck() {
        long nowNs = cluster.timeline.nowNs();
        return nowNs - Math.max(activeNs, advancedNs) > STILL_NS || nowNs - advancedNs > FRUITLESS_NS;
    }

    private void look() {
        Leader leader = cluster.log.leader();
        long served = leader == null ? 0 : Math.min(leader.requestsServed(), requestsInAll);
        if (faults.left() != faultsLeft || served > furthest) {
            advancedNs = cluster.timeline.nowNs();
        }
        if (leader != null && leader.activity() != activity) {
            activity = leader.activity();
            activeNs = cluster.timeline.nowNs();
        }
        // A recovery may have put the count back.
        furthest = cluster.log.state().recoveries() == recoveries ? Math.max(furthest, served) : served;
        recoveries = cluster.log.state().recoveries();
        faultsLeft = faults.left();
        cluster.timeline.after(LOOK_EVERY_NS, this::look);
    }
}
