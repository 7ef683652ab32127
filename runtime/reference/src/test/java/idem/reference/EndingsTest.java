package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.samples.Endings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class EndingsTest {
    @Test
    void failuresTravelThroughFuturesOrHaltAndAreReportedInWiringOrder() {
        Ran ran = Ran.of(Endings.Failures.class);
        assertThat(ran.results()).isEqualTo(Map.of("caught", "java.lang.ArithmeticException: / by zero, or overflow"));
        assertThat(ran.report())
                .containsExactly(
                        "halter halted in run at Endings.java:N: java.lang.IllegalStateException: on purpose",
                        "parent/0 halted in constructor at Endings.java:N: java.lang.IllegalArgumentException: 7",
                        "parent waits at Endings.java:N for the reply of parent/0.ask");
        assertThat(ran.outcome().requestsByMethod()).containsEntry("Task.run", 3L);
    }

    @Test
    void aDeadlockSaysWhoWaitsForWhatAndWhere() {
        assertThat(Ran.of(Endings.Deadlock.class).report())
                .containsExactly(
                        "left waits at Endings.java:N for the reply of right.ask",
                        "right waits at Endings.java:N for the reply of left.ask");
    }

    @Test
    void aFutureThatStandsForItselfIsADeadlock() {
        assertThat(Ran.of(Endings.Circle.class).report())
                .containsExactly("waiter waits at Endings.java:N for the reply of mirror.ask");
    }

    @Test
    void aMergeWaitsForItsQuietestSenderAndADecreasingKeyFailsTheSender() {
        Ran ran = Ran.of(Endings.Merging.class);
        assertThat(ran.results()).containsOnlyKeys("1-wiring9", "2-a1", "3-b1", "4-b2", "5-a3");
        assertThat(ran.report())
                .containsExactly(
                        "a halted in run at Endings.java:N: java.lang.IllegalStateException: key 2 sent to log is below the earlier 3",
                        "log waits for a request from a");
    }

    @Test
    void aHaltInsideServeRunsNoHandlerFurtherOut() {
        Ran ran = Ran.of(Endings.NestedHalt.class);
        assertThat(ran.results()).isEmpty();
        assertThat(ran.report())
                .containsExactly("host halted in inner at Endings.java:N: java.lang.IllegalStateException: inside");
    }

    @Test
    void aFullQueueNeverDeadlocksAProgramThatIsRight() {
        Ran ran = Ran.of(Endings.Backlog.class);
        assertThat(ran.report()).isEmpty();
        assertThat(ran.outcome().requestsByMethod()).containsEntry("Sink.take", 50_000L);
    }

    @Test
    void endingsDoNotDependOnTheSchedule() {
        List.of(Endings.Failures.class, Endings.Deadlock.class, Endings.Merging.class)
                .forEach(program -> ExamplesTest.assertSameWhenPerturbed(program, Ran.settings()));
    }

    @Test
    void runningOutOfStackAbortsTheRunAndNeverReachesTheProgram() {
        assertThatThrownBy(() -> Ran.of(Endings.Overflow.class))
                .isInstanceOf(RunAbortedException.class)
                .hasCauseInstanceOf(StackOverflowError.class);
    }

    @Test
    void aResultThatCannotBeKeptAbortsTheRun() {
        Reference reference = Ran.reference(Endings.Merging.class, Ran.settings());
        assertThatThrownBy(() -> reference.run((_, _) -> {
                    throw new IOException("disk full");
                }))
                .isInstanceOf(RunAbortedException.class)
                .hasMessageContainingAll("1-wiring9", "disk full");
    }
}
