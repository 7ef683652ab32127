package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    private static final int PROCESSES = 12;
    private static final int PORTS_EACH = 400;

    /** Prints some ports, binds none of them, and lives until its input ends. */
    public static void main(String[] arguments) throws IOException {
        FreePorts.onLoopback(PORTS_EACH).forEach(address -> System.out.println(address.port()));
        System.in.readAllBytes();
    }

    @Test
    void processesGetDifferentPortsThoughNoNodeHasBoundThem() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<Process> processes = new ArrayList<>();
        List<String> ports = new ArrayList<>();
        try {
            for (int i = 0; i < PROCESSES; i++) {
                processes.add(new ProcessBuilder(
                                java, "-cp", System.getProperty("java.class.path"), FreePortsTest.class.getName())
                        .start());
            }
            for (Process process : processes) {
                process.inputReader().lines().limit(PORTS_EACH).forEach(ports::add);
            }
        } finally {
            processes.forEach(Process::destroy);
        }

        assertThat(ports.size()).isEqualTo(PROCESSES * PORTS_EACH);
        assertThat(ports.stream().distinct().count()).isEqualTo(ports.size());
    }

    @Test
    void oneProcessIsNeverGivenAPortTwice() throws IOException {
        List<Address> addresses = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            addresses.addAll(FreePorts.onLoopback(count));
        }

        assertThat(addresses).hasSize(190).doesNotHaveDuplicates();
    }
}
