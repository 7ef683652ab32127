package idem.cluster.local;

import com.sun.management.OperatingSystemMXBean;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.SharedPort;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether a server runs programs in an {@link AttachedWorker}, if its operator has not said. See journal/two-processes.md. */
public final class ProcessSplit {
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

    /** Says whether a server is likely both to vote and to be given shards. */
    public static boolean suitsCluster(ClusterConfig config, Address server) {
        int place = config.founders().indexOf(server);
        return !config.isFoundedLarge()
                && (suitsEachOf(config.founders().size()) || (place >= 0 && place < VoterId.MOST));
    }

    /** Says whether any server of a cluster with so many founders may well come to vote. */
    public static boolean suitsEachOf(int founders) {
        return founders <= FEW_FOUNDERS;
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
