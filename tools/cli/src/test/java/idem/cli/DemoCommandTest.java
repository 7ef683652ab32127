package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
    @Test
    @Timeout(300)
    void killsANodeInTheMiddleAndStillMatchesTheReference() {
        Invocation demo = Invocation.of("demo");

        assertThat(demo.exitCode()).as(demo.err()).isZero();
        assertThat(demo.out())
                .containsSubsequence("saved period-00000.csv", "KILLED", "RECOVERED", "saved summary.csv", "IDENTICAL");
    }
}
