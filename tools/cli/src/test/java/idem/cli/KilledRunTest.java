package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class KilledRunTest {
    @TempDir
    Path folder;

    @Test
    @Timeout(240)
    void itsTemporaryClusterIsGoneByTheEndOfTheNextRun() throws Exception {
        Process killed = run("first");
        try {
            while (clusters().isEmpty()) {
                assertThat(killed.isAlive()).isTrue();
                Thread.sleep(5);
            }
        } finally {
            killed.destroyForcibly().waitFor();
        }

        assertThat(run("second").waitFor()).isZero();

        assertThat(clusters()).as("the temporary clusters").isEmpty();
    }

    @Test
    @Timeout(240)
    void oneWhoseRunHadBegunIsKeptAndNamedByTheNextRun() throws Exception {
        Process killed =
                start("run", "tally", "--set=requests=100000000000", "--nodes", 1, "--out", folder.resolve("first"));
        try {
            while (clusters().isEmpty() || !Files.exists(clusters().getFirst().resolve("submitted"))) {
                assertThat(killed.isAlive()).isTrue();
                Thread.sleep(50);
            }
        } finally {
            killed.destroyForcibly().waitFor();
        }
        Path kept = clusters().getFirst();

        assertThat(run("second").waitFor()).isZero();

        assertThat(clusters()).containsExactly(kept);
        assertThat(folder.resolve("log")).content().contains("was killed", kept.toString());
    }

    private Process run(String out) throws IOException {
        return start("run", "hello", "--nodes", 1, "--out", folder.resolve(out));
    }

    private Process start(Object... words) throws IOException {
        List<String> options = List.of("-cp", System.getProperty("java.class.path"), "-Djava.io.tmpdir=" + folder);
        return OtherBuild.start(options, folder.resolve("log"), words);
    }

    private List<Path> clusters() throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(each -> Files.exists(each.resolve("cluster.properties")))
                    .toList();
        }
    }
}
