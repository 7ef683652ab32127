package idem.testkit.simulation;

/**
 * Decides that a run is stuck: for a long time no fault has struck, and it has got no further than it had been. One
 * method may run for longer than that, so time in which the program's own loops turn is not counted, up to a limit. It
 * counts after all if a shard is started again before a commit, since a run that replays the same work turns loops too.
 */
final class Watchdog {
    private static final long PATIENCE_NS = 600 * Timeline.SECOND;
    private static final long MOST_EXCUSED_NS = 4 * PATIENCE_NS;
    private static final long LOOK_EVERY_NS = 5 * Timeline.SECOND;

    private final Cluster cluster;
    private final Faults faults;
    private final long requestsInAll;
    private int faultsLeft;
    private int recoveries;
    private long furthest;
    private long polls;
    private long starts;
    private long committedEpoch;
    private long movedNs;
    private long excusedNs;
    private long excusedAtCommitNs;

    Watchdog(Cluster cluster, Faults faults, long requestsInAll) {
        this.cluster = cluster;
        this.faults = faults;
        this.requestsInAll = requestsInAll;
        look();
    }

    boolean isStuck() {
        return cluster.timeline.nowNs() - movedNs > PATIENCE_NS + Math.min(excusedNs, MOST_EXCUSED_NS);
    }

    private void look() {
        Leader leader = cluster.log.leader();
        long served = leader == null ? 0 : Math.min(leader.requestsServed(), requestsInAll);
        long pollsNow = total("program_polls");
        long startsNow = total("shards_started") + total("shards_restored");
        if (faults.left() != faultsLeft || served > furthest) {
            movedNs = cluster.timeline.nowNs();
            excusedNs = 0;
            excusedAtCommitNs = 0;
        } else if (startsNow > starts) {
            excusedNs = excusedAtCommitNs;
        } else if (pollsNow > polls) {
            excusedNs += LOOK_EVERY_NS;
        }
        if (cluster.log.state().committedEpoch() > committedEpoch) {
            committedEpoch = cluster.log.state().committedEpoch();
            excusedAtCommitNs = excusedNs;
        }
        polls = pollsNow;
        starts = startsNow;
        // A recovery may have put the count back.
        furthest = cluster.log.state().recoveries() == recoveries ? Math.max(furthest, served) : served;
        recoveries = cluster.log.state().recoveries();
        faultsLeft = faults.left();
        cluster.timeline.after(LOOK_EVERY_NS, this::look);
    }

    private long total(String counter) {
        return cluster.nodes.stream()
                .mapToLong(node -> node.host.counters().getOrDefault(counter, 0L))
                .sum();
    }
}
