package idem.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No way for a class to go wrong may read as a pass. The nested classes are run only by these tests. */
class ForkTest {
    @TempDir
    Path folder;

    static class Mixed {
        @ParameterizedTest
        @ValueSource(ints = {1, 2})
        void isOdd(int number) {
            assert number % 2 == 1 : "it is\neven";
        }

        @Test
        void aborts() {
            assumeTrue(false);
        }

        @Test
        @Disabled
        void isDisabled() {}
    }

    static class BrokenSetUp {
        @BeforeAll
        static void setUp() {
            throw new IllegalStateException("no set-up");
        }

        @Test
        void isNeverReached() {}
    }

    static class Exits {
        @Test
        void exits() {
            System.exit(0);
        }
    }

    static class Hangs {
        @Test
        void hangs() throws InterruptedException {
            Thread.sleep(Duration.ofMinutes(5));
        }
    }

    @Test
    void aFailureIsNamedAndCountedAtTheEndOfTheReport() throws Exception {
        Result result = run(Mixed.class.getName(), Duration.ofMinutes(5));
        var printed = new ByteArrayOutputStream();
        var report = new Report(new PrintStream(printed), 1);
        report.ended(result);

        assertThat(report.summarize(List.of(result))).isFalse();
        assertThat(printed.toString())
                .containsSubsequence("FAILED", "Mixed.isOdd(ForkTest.java", "slowest", "isOdd [2]", "it is even")
                .endsWith("\n1 passed, 1 failed, 2 skipped\n");
    }

    @Test
    void aClassThatCannotBeSetUpFails() throws Exception {
        assertThat(run(BrokenSetUp.class.getName(), Duration.ofMinutes(5)).failures())
                .singleElement()
                .asString()
                .contains("no set-up");
    }

    @Test
    void aClassThatIsMissingFails() throws Exception {
        assertThat(run("idem.NoSuchTest", Duration.ofMinutes(5)).isFailure()).isTrue();
    }

    @Test
    void aJvmThatExitsEarlyFailsEvenWithCodeZero() throws Exception {
        assertThat(run(Exits.class.getName(), Duration.ofMinutes(5)).failures())
                .containsExactly("its JVM exited with 0 before the tests were over");
    }

    @Test
    void aJvmThatHangsIsStoppedAndFails() throws Exception {
        assertThat(run(Hangs.class.getName(), Duration.ofSeconds(2)).failures())
                .singleElement()
                .asString()
                .startsWith("it was stopped after 2 s");
    }

    @Test
    void aRunOfNoTestsFails() {
        assertThat(new Report(new PrintStream(new ByteArrayOutputStream()), 0).summarize(List.of()))
                .isFalse();
    }

    private Result run(String name, Duration limit) throws IOException, InterruptedException {
        Files.writeString(Files.createDirectory(folder.resolve("target")).resolve("test.classpath"), "");
        return new Fork(folder, limit)
                .run(new TestClass(folder, name), Machine.local().lanes().getFirst());
    }
}
