package idem.bench.trial;

import idem.cluster.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples the processes of a run. One that dies loses what it used after its last sample, a tenth of a second ago. */
public final class Meter {
    private static final long LEAST_PERIOD_MS = 100;
    private static final String PEAK_LINE = "VmHWM:";

    private final List<LocalNode> nodes;
    private final ProcessHandle client;
    private final Map<ProcessHandle, Long> usedNs = new HashMap<>();
    /** By node, and then the client. */
    private final double[] coreSeconds;

    private final long[] peakMiB;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    public Meter(List<LocalNode> nodes, ProcessHandle client) {
        this.nodes = nodes;
        this.client = client;
        coreSeconds = new double[nodes.size() + 1];
        peakMiB = new long[nodes.size() + 1];
        nodes.forEach(node -> node.process().ifPresent(process -> usedNs.put(process, cpuNs(process))));
        long periodMs = Math.max(LEAST_PERIOD_MS, 2L * nodes.size());
        var _ = timer.scheduleWithFixedDelay(this::sampleAll, periodMs, periodMs, TimeUnit.MILLISECONDS);
    }

    public synchronized Cost stop() {
        timer.shutdown();
        sampleAll();
        int count = nodes.size();
        return new Cost(
                Arrays.copyOf(coreSeconds, count), Arrays.copyOf(peakMiB, count), coreSeconds[count], peakMiB[count]);
    }

    private synchronized void sampleAll() {
        nodes.forEach(node -> node.process().ifPresent(process -> sample(node.index(), process)));
        sample(nodes.size(), client);
    }

    private void sample(int slot, ProcessHandle process) {
        long beforeNs = usedNs.getOrDefault(process, 0L);
        long nowNs = Math.max(beforeNs, cpuNs(process));
        usedNs.put(process, nowNs);
        coreSeconds[slot] += (nowNs - beforeNs) / 1e9;
        peakMiB[slot] = Math.max(peakMiB[slot], residentPeakMiB(process));
    }

    public static long cpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    public static long residentPeakMiB(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                    .filter(line -> line.startsWith(PEAK_LINE))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                    .sum();
        } catch (IOException deadOrNotLinux) {
            return 0;
        }
    }
}
