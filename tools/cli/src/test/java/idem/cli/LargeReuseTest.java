package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader is a process of its own here, so that its heap is small. */
@Timeout(300)
class LargeReuseTest {
    @TempDir
    Path folder;

    @Test
    void aGraphThatIsTooLargeToCompareInTheLeadersHeapRunsWholeAndSaysWhy() {
        ask("cluster", "init", "--nodes", 1);
        try {
            ask("cluster", "up", "--heap", "384m", "--cores", 1, "--warm-up", 0);
            stencil(20);
            assertThat(stencil(20, "--reuse=1")).containsPattern("\"skipped\":[1-9]");

            stencil(280);
            assertThat(stencil(280, "--reuse=3")).contains("\"skipped\":0", "a quarter of the leader's heap");
        } finally {
            ask("cluster", "down");
        }
    }

    private String stencil(int side, Object... options) {
        Stream<Object> command = Stream.of(
                "submit", "stencil", "--set=width=" + side, "--set=height=" + side, "--set=steps=1", "--json");
        return ask(Stream.concat(command, Stream.of(options)).toArray());
    }

    private String ask(Object... words) {
        Invocation done =
                Invocation.of(Stream.concat(Stream.of(words), Stream.of("--cluster", folder.resolve("cluster")))
                        .toArray());
        assertThat(done.exitCode()).as(done.err()).isZero();
        return done.out();
    }
}
