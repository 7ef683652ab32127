package idem.cluster.local;

import com.sun.management.OperatingSystemMXBean;
import idem.cluster.transport.Faults;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How each node of a local cluster is started.
 *
 * @param faults inflicted on every node's links from its start, or null if nodes must not obey requests for faults
 * @param jvmOptions added after the usual ones, which they override
 * @param warmUp how long a node may spend on having the runtime compiled, if no run comes first
 * @param twoProcesses whether it has an {@link AttachedWorker}
 */
public record NodeOptions(
        int heapMiB,
        int cores,
        @Nullable Faults faults,
        List<String> jvmOptions,
        Duration warmUp,
        boolean twoProcesses) {
    private static final int LEAST_HEAP_MIB = 32;

    /** With a smaller share than this, the rest of an ordinary JVM would not fit into the other half of the memory. */
    private static final int LEAST_SHARE_MIB = 160;

    /** Most nodes use a third of it. The few with the busiest objects need the rest. */
    private static final int CROWDED_HEAP_MIB = 112;

    /** A larger heap needs fewer checkpoints, but beyond this its references would take twice the room. */
    private static final int MOST_SHARE_MIB = 30 << 10;

    public NodeOptions {
        if (heapMiB < LEAST_HEAP_MIB || cores < 1) {
            throw new IllegalArgumentException("a node needs at least " + LEAST_HEAP_MIB + " MiB of heap and one core");
        }
        jvmOptions = List.copyOf(jvmOptions);
    }

    public NodeOptions(int heapMiB, int cores, @Nullable Faults faults, List<String> jvmOptions) {
        this(heapMiB, cores, faults, jvmOptions, Duration.ZERO, false);
    }

    /** Shares this machine's cores, and half of its memory, among some nodes. */
    public static NodeOptions sharing(int nodes) {
        long memoryMiB =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        int cores = Math.max(1, Runtime.getRuntime().availableProcessors() / nodes);
        long shareMiB = memoryMiB / 2 / nodes;
        return new NodeOptions(
                shareMiB < LEAST_SHARE_MIB ? CROWDED_HEAP_MIB : (int) Math.min(shareMiB, MOST_SHARE_MIB),
                cores,
                null,
                List.of());
    }

    public NodeOptions withHeapMiB(int mebibytes) {
        return new NodeOptions(mebibytes, cores, faults, jvmOptions, warmUp, twoProcesses);
    }

    public NodeOptions withCores(int count) {
        return new NodeOptions(heapMiB, count, faults, jvmOptions, warmUp, twoProcesses);
    }

    /** Pass {@link Faults#NONE} to start without faults, and inject some later. */
    public NodeOptions withFaults(Faults initial) {
        return new NodeOptions(heapMiB, cores, initial, jvmOptions, warmUp, twoProcesses);
    }

    public NodeOptions withJvmOptions(List<String> options) {
        return new NodeOptions(heapMiB, cores, faults, options, warmUp, twoProcesses);
    }

    public NodeOptions withWarmUp(Duration length) {
        return new NodeOptions(heapMiB, cores, faults, jvmOptions, length, twoProcesses);
    }

    public NodeOptions withTwoProcesses(boolean two) {
        return new NodeOptions(heapMiB, cores, faults, jvmOptions, warmUp, two);
    }

    /** Says whether so many such nodes should warm up unasked. Small ones are for trying things out, and the cores must be their own. */
    public boolean suitWarmingUp(int nodes) {
        return heapMiB >= NodeJvm.ROOMY_HEAP_MIB
                && (long) nodes * cores <= Runtime.getRuntime().availableProcessors();
    }

    /** Returns the command that starts a JVM like this one, up to the name of the main class. */
    List<String> javaCommand() {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + NodeMain.WARM_UP_PROPERTY + "=" + warmUp.toSeconds()));
        command.addAll(NodeJvm.sharingOptions(cores));
        command.addAll(
                twoProcesses
                        ? NodeJvm.serverOptions(heapMiB, cores, false, jvmOptions)
                        : NodeJvm.options(heapMiB, cores, false, jvmOptions));
        return command;
    }
}
