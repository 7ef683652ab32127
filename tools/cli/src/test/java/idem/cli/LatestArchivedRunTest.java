package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchiveOption;
import idem.cli.connection.RunOption;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestArchivedRunTest {
    @TempDir
    Path folder;

    @Test
    void withinAClusterItGoesByNumberWhateverTheClientsClocksSaid() throws IOException {
        add("retired", 90, "hello", 2020);
        add("present", 1, "hello", 2027);
        add("present", 2, "hello", 2026);

        assertThat(new RunOption().find(archive()).run()).isEqualTo(2);
    }

    @Test
    void itIsNeverATwin() throws IOException {
        add("", 1, "hello", 2026);
        add("", 2, "twin of hello", 2027);

        assertThat(new RunOption().find(archive()).run()).isEqualTo(1);
    }

    /** An entry of version 0.2.0 names no cluster. */
    private void add(String cluster, int run, String name, int year) throws IOException {
        archive().store().put("index/" + run + ".json", """
                {%s"run": %d, "identity": "i%d", "name": "%s", "key": "", "submitted": "%d-01-01T00:00:00Z",
                 "phase": "finished", "error": "", "results": 0}
                """.formatted(
                        cluster.isEmpty() ? "" : "\"cluster\": \"" + cluster + "\", ", run, run, name, year));
    }

    private Archive archive() {
        return ArchiveOption.open(folder.toString());
    }
}
