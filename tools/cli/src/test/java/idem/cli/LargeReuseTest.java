package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader is a process of its own here, so that its heap is small. Three nodes share the objects. */
@Timeout(300)
class LargeReuseTest {
    @TempDir
    Path folder;

    @Test
    void aGraphThatIsTooLargeToCompareInTheLeadersHeapRunsWholeAndSaysWhy() {
        ask("cluster", "init", "--nodes", 3);
        try {
            ask("cluster", "up", "--heap", "256m", "--cores", 1, "--warm-up", 0);
            ask("submit", "stencil", "--set=width=9", "--set=height=9", "--set=steps=1");
            assertThat(ask(
                            "submit",
                            "stencil",
                            "--set=width=9",
                            "--set=height=9",
                            "--set=steps=1",
                            "--reuse=1",
                            "--json"))
                    .containsPattern("\"skipped\":[1-9]");

            ask("submit", "fanout", "--set=holders=50000");
            assertThat(ask("submit", "fanout", "--set=holders=50000", "--reuse=3", "--json"))
                    .contains("\"skipped\":0", "a quarter of the leader's heap");
        } finally {
            ask("cluster", "down");
        }
    }

    private String ask(Object... words) {
        Invocation done =
                Invocation.of(Stream.concat(Stream.of(words), Stream.of("--cluster", folder.resolve("cluster")))
                        .toArray());
        assertThat(done.exitCode()).as(done.err()).isZero();
        return done.out();
    }
}
