package idem.cluster.local;

import com.sun.management.OperatingSystemMXBean;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.SharedPort;
import idem.engine.placement.Rebalancer;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether a server runs programs in an {@link AttachedWorker}, if its operator has not said. See journal/two-processes.md. */
public final class ProcessSplit {
    /** In a cluster that is founded with so few nodes, any server may well come to vote. */
    private static final int FEW_FOUNDERS = 16;

    /** A smaller node is for trying things out. */
    private static final int LEAST_HEAP_MIB = 448;

    /** For the server's heap, and for what two JVMs need beside their heaps. */
    private static final int SPARE_MEMORY_MIB = 1024;

    /** What these start may listen on a port, which a second JVM would find taken. */
    private static final Pattern AGENT = Pattern.compile("-javaagent|-agentlib|-agentpath|-Xrun|jmxremote");

    /** The server's JVM could not be spared these. */
    private static final Pattern SHAPES_THE_HEAP = Pattern.compile("Use\\w+GC|-Xm[sn]|InitialRAM|PreTouch");

    private ProcessSplit() {}

    /** Says whether a node's size and its JVM's options allow for a second JVM. */
    public static boolean suitsMachine(int heapMiB, int cores, List<String> jvmOptions) {
        return cores > 1
                && heapMiB >= LEAST_HEAP_MIB
                && memoryMiB() - heapMiB >= SPARE_MEMORY_MIB
                && jvmOptions.stream().noneMatch(AGENT.asPredicate())
                && inheritedOptions().noneMatch(AGENT.asPredicate().or(SHAPES_THE_HEAP.asPredicate()))
                && SharedPort.isAvailable();
    }

    /**
     * Says whether a server is likely both to vote and to be given shards.
     *
     * @param place among the founders, or -1 if it is not one
     */
    public static boolean suitsCluster(int founders, int place) {
        return founders <= FEW_FOUNDERS
                || (founders < Rebalancer.SPARE_VOTERS_FROM && place >= 0 && place < VoterId.MOST);
    }

    private static long memoryMiB() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    private static Stream<String> inheritedOptions() {
        return Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
                .map(System::getenv)
                .filter(Objects::nonNull);
    }
}
