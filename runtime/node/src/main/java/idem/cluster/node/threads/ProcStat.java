package idem.cluster.node.threads;

import idem.cluster.speed.CpuTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads a process's state and the machine's {@link CpuTimes} from Linux. Later columns are parts of earlier ones.
 *
 * <pre>
 * cpu  user nice system idle iowait irq softirq steal ...
 * </pre>
 */
public final class ProcStat {
    private static final int COLUMNS = 8;

    private ProcStat() {}

    /** Returns nothing on other systems. */
    public static Optional<CpuTimes> read() {
        try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return Optional.ofNullable(lines.readLine()).flatMap(ProcStat::parse);
        } catch (IOException none) {
            return Optional.empty();
        }
    }

    /** Returns the counters of a process that a signal has stopped, which change if it runs. A debugger's stop does not count. */
    public static Optional<String> ifStopped(long pid) {
        try {
            // The state follows the command's name, which may itself have brackets.
            String line = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
            return line.startsWith(") T ", line.lastIndexOf(')')) ? Optional.of(line) : Optional.empty();
        } catch (IOException none) {
            return Optional.empty();
        }
    }

    static Optional<CpuTimes> parse(String line) {
        if (!line.matches("cpu( +\\d{1,17}){" + COLUMNS + "}( .*)?")) {
            return Optional.empty();
        }
        long[] ticks = Stream.of(line.split(" +"))
                .skip(1)
                .limit(COLUMNS)
                .mapToLong(Long::parseLong)
                .toArray();
        return Optional.of(new CpuTimes(LongStream.of(ticks).sum(), ticks[7]));
    }
}
