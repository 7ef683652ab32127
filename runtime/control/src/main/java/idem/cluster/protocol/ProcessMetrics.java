package idem.cluster.protocol;

import idem.cluster.transport.Transport;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;

/**
 * The health of a node's process. Times and traffic count from its start.
 *
 * @param heapUsedBytes including garbage that has not been collected yet
 */
public record ProcessMetrics(
        long uptimeMs,
        long gcMs,
        long heapUsedBytes,
        long heapMaxBytes,
        long diskFreeBytes,
        boolean diskUnwritable,
        long sentBytes,
        long receivedBytes) {

    /** Measures this process. It blocks for as long as the file system does. */
    public static ProcessMetrics measure(Path data, boolean diskUnwritable, Transport transport) {
        Runtime runtime = Runtime.getRuntime();
        Map<String, Long> traffic = transport.counters();
        return new ProcessMetrics(
                ManagementFactory.getRuntimeMXBean().getUptime(),
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                runtime.totalMemory() - runtime.freeMemory(),
                runtime.maxMemory(),
                data.toFile().getUsableSpace(),
                diskUnwritable,
                traffic.getOrDefault("net.bytesSent", 0L),
                traffic.getOrDefault("net.bytesReceived", 0L));
    }

    public double gcShare() {
        return (double) gcMs / Math.max(1, uptimeMs);
    }
}
