package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Linux gives a process's start as an offset from the time of the boot, which moves whenever the clock is set. So the
 * step is shown to one process alone, as another {@code /proc/stat} in a mount namespace of its own.
 */
@Timeout(180)
class SteppedClockTest {
    private static final NodeOptions SMALL = new NodeOptions(96, 1, null, List.of());

    @TempDir
    Path scratch;

    /** Does what {@code idem cluster up} and {@code idem cluster down} do. */
    public static final class UpAndDown {
        public static void main(String[] arguments) throws Exception {
            Path folder = Path.of(arguments[0]);
            LocalCluster.start(folder, SMALL, Lifetime.TIED).close();
            System.out.println("stopped " + LocalCluster.stopAll(folder));
        }
    }

    @Test
    void nodesAreFoundAfterTheTimeOfDayHasBeenStepped() throws Exception {
        assumeTrue(anHourLater(List.of("true")).waitFor() == 0, "this system gives no process its own mounts");
        try (LocalCluster cluster = LocalCluster.start(1, SMALL)) {
            List<String> command = SMALL.javaCommand();
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), UpAndDown.class.getName()));
            command.add(cluster.folder().toString());

            assertThat(anHourLater(command).inputReader().lines()).contains("stopped 1");
            assertThat(cluster.node(0).process()).isEmpty();
        }
    }

    private Process anHourLater(List<String> command) throws IOException {
        Path real = Path.of("/proc/stat");
        assumeTrue(Files.exists(real), "this system is not Linux");
        String stepped = Pattern.compile("btime (\\d+)")
                .matcher(Files.readString(real))
                .replaceFirst(boot -> "btime " + (Long.parseLong(boot.group(1)) + 3600));
        Path stat = Files.writeString(scratch.resolve("stat"), stepped);
        List<String> wrapped = new ArrayList<>(List.of("env", "unshare", "--map-root-user", "--mount", "sh", "-c"));
        wrapped.addAll(List.of("mount --bind \"$0\" /proc/stat && exec \"$@\"", stat.toString()));
        wrapped.addAll(command);
        return new ProcessBuilder(wrapped).redirectErrorStream(true).start();
    }
}
