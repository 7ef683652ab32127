package idem.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs the tests of the scripts in {@code bench/machines}. */
class MachinesTest {
    @Test
    void theirOwnTestsPass() throws Exception {
        Process python = new ProcessBuilder(
                        "python3", "-B", "-m", "unittest", "discover", "--start-directory", "machines")
                .redirectErrorStream(true)
                .start();
        String output = new String(python.getInputStream().readAllBytes(), UTF_8);

        assertThat(python.waitFor()).as(output).isZero();
        assertThat(output).containsPattern("Ran [1-9]\\d* test");
    }
}
