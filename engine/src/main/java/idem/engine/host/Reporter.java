package idem.engine.host;

import idem.engine.ports.Network;
import idem.engine.run.Direction;
import idem.engine.run.Exposure;
import idem.engine.run.Progress;
import idem.engine.run.Report;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Decides when a host tells the coordinator how its shards stand. The host calls it under its own lock. */
final class Reporter {
    private static final long ROUTINE_NS = 500_000_000;

    /** A run whose objects wait on the network is not idle, so a node must have been quiet for a while to say so. */
    private static final long QUIET_NS = 40_000_000;

    /** All shards' findings are megabytes, so hosts send them in turns, one report's gap apart, and repeat them seldom. */
    private static final int FINDINGS_TURNS = 8;

    private static final int GAPS_BETWEEN_FINDINGS = 20;

    /** Below this gap between reports, the cluster is so small that all can send at once. */
    private static final long CROWDED_GAP_NS = 50_000_000;

    private final int node;
    private final Network network;
    private final LongSupplier nanoClock;
    private final Map<Integer, Report.Checkpoint> checkpoints = new TreeMap<>();
    private Direction.Standing standing = Direction.Standing.UNKNOWN;
    private long reportedNs;
    private boolean reportedIdle;
    private boolean reportedCrowded;
    private long findingsDueNs;
    private long activity;
    private long activeNs;

    Reporter(int node, Network network, LongSupplier nanoClock) {
        this.node = node;
        this.network = network;
        this.nanoClock = nanoClock;
        activeNs = nanoClock.getAsLong();
        reportedNs = activeNs;
    }

    void see(Direction.Standing next) {
        if (next.epoch() != standing.epoch()) {
            checkpoints.clear();
            reportedIdle = false;
            reportedCrowded = false;
        }
        if (next.ended() && !standing.ended()) {
            long turn = next.reportGapNs() < CROWDED_GAP_NS ? 0 : node % FINDINGS_TURNS;
            findingsDueNs = nanoClock.getAsLong() + turn * next.reportGapNs();
        }
        standing = next;
    }

    /** Notes a stored checkpoint, and says whether it is the last of {@code shards} that the open epoch needs. */
    boolean checkpointed(int epoch, Report.Checkpoint checkpoint, int shards) {
        if (epoch != standing.epoch()) {
            return false;
        }
        checkpoints.put(checkpoint.shard(), checkpoint);
        return checkpoints.size() == shards;
    }

    /** Says whether the run has ended, and the shards are to send their findings now. */
    boolean takeTurnForFindings() {
        long nowNs = nanoClock.getAsLong();
        if (!standing.ended() || nowNs - findingsDueNs < 0) {
            return false;
        }
        findingsDueNs = nowNs + GAPS_BETWEEN_FINDINGS * standing.reportGapNs();
        return true;
    }

    /** Says whether there is news for the coordinator, or it has heard nothing for too long. */
    boolean isDue(Collection<ShardRunner> runners, boolean crowded) {
        long sinceNs = nanoClock.getAsLong() - reportedNs;
        boolean news = isIdle(runners) != reportedIdle;
        return (crowded && !reportedCrowded)
                || sinceNs >= (news ? standing.reportGapNs() : Math.max(ROUTINE_NS, standing.reportGapNs()));
    }

    void report(Collection<ShardRunner> runners, boolean crowded, List<Integer> unreachable) {
        reportedNs = nanoClock.getAsLong();
        reportedIdle = isIdle(runners);
        reportedCrowded = crowded;
        var progress = new Progress(
                runners.stream()
                        .mapToLong(runner -> runner.progress().objects())
                        .sum(),
                runners.stream()
                        .mapToLong(runner -> runner.progress().requests())
                        .sum());
        List<Report.Checkpoint> stored =
                checkpoints.size() == runners.size() ? List.copyOf(checkpoints.values()) : List.of();
        network.toCoordinator(new Report.Status(
                        standing.epoch(),
                        standing.checkpointWanted(),
                        reportedIdle,
                        crowded,
                        unreachable,
                        progress,
                        exposureOf(runners),
                        stored)
                .toPacket());
    }

    /** A shard that has yet to hear of a commit would overstate its part. */
    private Exposure exposureOf(Collection<ShardRunner> runners) {
        Exposure exposure = Exposure.NONE;
        for (ShardRunner runner : runners) {
            exposure = exposure.plus(runner.isYetToTrim(standing.epoch()) ? 0 : runner.exposureNs());
        }
        return exposure;
    }

    private boolean isIdle(Collection<ShardRunner> runners) {
        long nowNs = nanoClock.getAsLong();
        long total = 0;
        boolean idle = true;
        for (ShardRunner runner : runners) {
            total += runner.activity();
            idle &= runner.isIdle();
        }
        if (total != activity || !idle) {
            activity = total;
            activeNs = nowNs;
        }
        return nowNs - activeNs >= QUIET_NS;
    }
}
