package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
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
    @OpenBug(name = "leftovers-of-killed-commands", symptom = "the temporary clusters")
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

    private Process run(String out) throws IOException {
        List<String> options = List.of("-cp", System.getProperty("java.class.path"), "-Djava.io.tmpdir=" + folder);
        return OtherBuild.start(
                options, folder.resolve("log"), "run", "hello", "--nodes", 1, "--out", folder.resolve(out));
    }

    private List<Path> clusters() throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(each -> Files.exists(each.resolve("cluster.properties")))
                    .toList();
        }
    }
}
