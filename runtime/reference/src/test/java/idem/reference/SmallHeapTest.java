package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of these programs would need hundreds of MiB if queues were unbounded, or futures or children were kept. */
@Timeout(300)
class SmallHeapTest {
    public static void main(String[] arguments) throws ClassNotFoundException {
        Ran ran = Ran.of(Class.forName(arguments[0]).asSubclass(Program.class), arguments[1].split(" ", -1));
        System.out.println("objects=" + ran.outcome().objects() + " report=" + ran.report());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            idem.examples.firehose.Firehose | requests,1500000 work,300 | 3
            idem.samples.Churn              | ''                        | 20001
            idem.samples.Churn$OfFewLargeChildren | ''                  | 201
            """)
    void runsIn64MiB(String program, String settings, int objects) throws IOException {
        assertRuns(program, settings, objects, "-XX:+ExitOnOutOfMemoryError", 2);
    }

    @Test
    void tasksThatFitOnlyInTurnFitOnManyCores() throws IOException {
        assertRuns("idem.samples.BulkyTasks", "", 1, "-XX:-ExitOnOutOfMemoryError", 12);
    }

    private void assertRuns(String program, String settings, int objects, String option, int cores) throws IOException {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        option,
                        "-XX:ActiveProcessorCount=" + cores,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        program,
                        settings)
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
                    .contains("objects=" + objects + " report=[]");
        } finally {
            jvm.destroyForcibly();
        }
    }
}
