package idem.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the tests may use, and how it is shared out.
 *
 * @param cores the numbers of the cores on which this process may run
 * @param canPin whether a process can be confined to some of them
 */
record Machine(List<Integer> cores, long memoryMiB, boolean canPin) {
    private static final int CORES_PER_LANE = 4;
    private static final int CORES_PER_SIMULATION = 3;

    /**
     * Each JVM sizes its pools for this many cores. It is more than a lane has, so that a test which shares the cores among
     * its nodes still gives each of them several threads.
     */
    private static final int CORES_SEEN = 10;

    /** These are averages with room to spare. A lane's includes the nodes that its class starts. */
    private static final int LANE_MIB = 6 << 10;

    private static final int SIMULATION_MIB = 4 << 10;

    /** What the JVM would choose on the smallest machine that the tests are meant for, which has 24 GiB. */
    private static final int HEAP_MIB = 6 << 10;

    private static final Path STATUS = Path.of("/proc/self/status");

    /** How one test class's JVM is started. */
    record Slot(List<String> commandPrefix, List<String> jvmOptions) {}

    static Machine local() throws IOException {
        long memoryMiB =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        int count = Runtime.getRuntime().availableProcessors();
        if (Files.exists(STATUS) && isInstalled("taskset")) {
            for (String line : Files.readAllLines(STATUS)) {
                if (line.startsWith("Cpus_allowed_list:")) {
                    List<Integer> allowed = parseCores(line.substring(line.indexOf(':') + 1));
                    // Under a container's quota, any of the allowed cores may be busy with a neighbour's work.
                    return new Machine(allowed.stream().limit(count).toList(), memoryMiB, allowed.size() <= count);
                }
            }
        }
        return new Machine(IntStream.range(0, count).boxed().toList(), memoryMiB, false);
    }

    /** Reads a list such as {@code 0-3,8}. */
    static List<Integer> parseCores(String list) {
        return Stream.of(list.strip().split(",", -1))
                .map(range -> range.split("-", 2))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .boxed()
                .toList();
    }

    /** Returns a slot for each class that may run on the real clock at once. No two of them share a core. */
    List<Slot> lanes() {
        int count = atMost(cores.size() / CORES_PER_LANE, memoryMiB / 2 / LANE_MIB);
        int width = Math.min(cores.size() / count, CORES_PER_LANE);
        return IntStream.range(0, count)
                .mapToObj(lane -> lane(cores.subList(lane * width, (lane + 1) * width)))
                .toList();
    }

    /** Returns how many simulations run beside the lanes. */
    int simulations() {
        return atMost(cores.size() / CORES_PER_SIMULATION, memoryMiB / 3 / SIMULATION_MIB);
    }

    /** A simulation may use any core, but only while no lane wants it. */
    Slot background() {
        return new Slot(List.of("nice", "-n", "19"), jvmOptions());
    }

    /** The processes that a test starts inherit the lane. */
    private Slot lane(List<Integer> own) {
        String list = own.stream().map(String::valueOf).collect(Collectors.joining(","));
        return new Slot(canPin ? List.of("taskset", "-c", list) : List.of(), jvmOptions());
    }

    private List<String> jvmOptions() {
        return List.of(
                "-XX:ActiveProcessorCount=" + Math.min(cores.size(), CORES_SEEN),
                "-Xmx" + Math.min(HEAP_MIB, memoryMiB / 4) + "m");
    }

    private static int atMost(int byCores, long byMemory) {
        return (int) Math.max(1, Math.min(byCores, byMemory));
    }

    private static boolean isInstalled(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}
