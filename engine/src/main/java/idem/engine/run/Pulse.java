package idem.engine.run;

import idem.engine.ports.Member;
import java.util.List;

/**
 * What a run's shards did before their last checkpoints.
 *
 * @param usages by shard
 * @param busiestShare the most that they used of any node's cores
 * @param moving whether they still do; a usage reaches back for a second or more, and so does not show it
 * @param backlogLimitBytes the least of their nodes'
 */
record Pulse(List<Report.Usage> usages, double busiestShare, boolean moving, long backlogLimitBytes) {
    /** A huddle avoids the control group's five nodes, and should have a choice among the others. */
    static final int LEAST_NODES = 7;

    /** What a light run may be using, in all and for each node. Much of that is the cost of the packets themselves. */
    private static final double MOST_CORES = 2;

    private static final double MOST_CORES_PER_NODE = 0.25;

    /** One node's share may be far above the mean, since a loaded machine keeps its workers waiting in mid-slice. */
    private static final double MOST_SHARE = 0.5;

    /** Says whether the run leaves the cluster so idle that it must be waiting for packets. */
    boolean isLight(List<Member> members) {
        long nodes = members.stream().filter(member -> !member.draining()).count();
        double cores = usages.stream().mapToDouble(Report.Usage::load).sum();
        return nodes >= LEAST_NODES
                && stepsPerSecond() > 0
                && cores <= Math.min(MOST_CORES, MOST_CORES_PER_NODE * (double) nodes)
                && busiestShare <= MOST_SHARE;
    }

    double stepsPerSecond() {
        return moving
                ? usages.stream().mapToDouble(Report.Usage::stepsPerSecond).sum()
                : 0;
    }

    long heapBytes() {
        return usages.stream().mapToLong(Report.Usage::heapBytes).sum();
    }
}
