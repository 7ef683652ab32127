package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wiring of {@code catloss} reads only the first 4 MiB of the events, which here are 4,096 rows. */
@Timeout(180)
class LateInvalidInputTest {
    private static final int EVENTS = 10_000;
    private static final int ROW_BYTES = 1_024;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            reference | 9999 | 99,7 | peril must be 0, but is "7"
            run       | 9999 | 99,7 | peril must be 0, but is "7"
            reference | 4096 | 39,0 | year must be at least the previous event's 40, but is "39"
            reference | 8192 | 80,0 | year must be at least the previous event's 81, but is "80"
            """)
    void itIsRefusedWithItsLineBeforeAnyResult(String command, int event, String yearAndPeril, String problem)
            throws IOException {
        Path out = folder.resolve("out");
        Invocation ran = Invocation.of(command, "catloss", "--input", inputWith(event, yearAndPeril), "--out", out);

        assertThat(ran.err()).endsWith("idem: events.csv:" + (event + 2) + ": " + problem + "\n");
        assertThat(ran.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(out).isEmptyDirectory();
    }

    private Path inputWith(int badEvent, String yearAndPeril) throws IOException {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(
                input.resolve("settings.csv"),
                "key,value\nseed,1\nyears,100\nyears_per_period,1\nsamples,1\nperils,1\nregions,1\nsurge_scale,1\n");
        Files.writeString(
                input.resolve("books.csv"), "book,attachment,occurrence_limit,annual_limit,share\n0,0,9,9,1\n");
        Files.writeString(
                input.resolve("policies.csv"),
                "policy,book,position,value,fragility,deductible,limit,annual_limit\n0,0,0.5,9,1,0,9,9\n");
        StringBuilder events = new StringBuilder("event,year,peril,position,radius,severity,note\n");
        for (int event = 0; event < EVENTS; event++) {
            String row = event + "," + (event == badEvent ? yearAndPeril : event / 100 + ",0") + ",0.5,1,1,";
            events.append(row).repeat('x', ROW_BYTES - 1 - row.length()).append('\n');
        }
        Files.writeString(input.resolve("events.csv"), events);
        return input;
    }
}
