package idem.engine.coordinator;

import idem.engine.placement.ShardLoad;
import idem.engine.protocol.Report;
import idem.engine.run.RunUsage;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Adds up a run's {@link RunUsage} from its hosts' reports. The coordinator calls it under its own lock. */
final class UsageMeter {
    /** A host reports the limit on its backlog, which is this part of its heap. */
    private static final double BACKLOG_PER_HEAP = 0.25;

    private record Demand(double cores, double deniedCores, boolean canLend) {}

    private final NodePool pool;
    private final Map<Integer, Demand> demandByNode = new HashMap<>();
    private final Map<Integer, Long> workNsByNode = new HashMap<>();
    private final Map<Integer, Long> workNsByShard = new HashMap<>();
    private long workNs;
    private long spanNs;
    private long stateBytes;
    private double heapBytes;
    private double coresSummed;
    private long samples;

    UsageMeter(NodePool pool) {
        this.pool = pool;
    }

    void hear(int node, Report.Status status) {
        heapBytes = Math.max(heapBytes, (double) status.backlogLimitBytes() / BACKLOG_PER_HEAP);
        if (status.loads().isEmpty()) {
            if (status.idle()) {
                demandByNode.remove(node);
            }
            return;
        }
        int nodeCores = pool.coresByNode().getOrDefault(node, 1);
        double cores = 0;
        double deniedCores = 0;
        for (ShardLoad load : status.loads()) {
            long wantedNs = load.busyNs() + load.lendableNs();
            long hadNs = Math.max(0, wantedNs - load.deniedNs());
            cores += (double) wantedNs / (double) load.elapsedNs();
            deniedCores += (double) load.deniedNs() / (double) load.elapsedNs();
            workNs += hadNs;
            spanNs = Math.max(spanNs, workNsByNode.merge(node, hadNs, Long::sum) / nodeCores);
            spanNs = Math.max(spanNs, workNsByShard.merge(load.shard(), Math.min(hadNs, load.busyNs()), Long::sum));
        }
        demandByNode.put(node, new Demand(Math.min(cores, nodeCores), deniedCores, status.canLend()));
    }

    void hearSizes(long[] bytesByShard) {
        stateBytes = Math.max(stateBytes, LongStream.of(bytesByShard).sum());
    }

    /** Call it at regular times, since the mean is over its calls. */
    RunUsage sample() {
        demandByNode.keySet().removeIf(node -> !pool.isLive(node));
        double own = demandByNode.values().stream().mapToDouble(Demand::cores).sum();
        double denied =
                demandByNode.values().stream().mapToDouble(Demand::deniedCores).sum();
        // No report shows borrowed tasks, but a run that has more of them waiting can use every core.
        double cores = demandByNode.values().stream().anyMatch(Demand::canLend)
                ? pool.coresByNode().values().stream().mapToInt(count -> count).sum()
                : own;
        if (workNs > 0) {
            coresSummed += cores;
            samples++;
        }
        return new RunUsage(
                cores,
                coresSummed / (double) Math.max(1, samples),
                Math.min(1, denied / Math.max(1, own)),
                workNs / 1_000_000,
                spanNs / 1_000_000,
                heapBytes > 0 ? (double) stateBytes / heapBytes : 0);
    }
}
