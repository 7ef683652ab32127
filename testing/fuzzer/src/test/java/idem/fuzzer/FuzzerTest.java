package idem.fuzzer;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FuzzerTest {
    /** Far more than any of these needs, so that what runs does not depend on the machine's speed. */
    private static final String NO_LIMIT = "100000";

    @ParameterizedTest
    @CsvSource({
        "engine, 1, 6, 2",
        "extreme, 11, 4, 2",
        "slow, 21, 3, 1",
        "lossy, 31, 3, 1",
        "nodes, 41, 2, 1",
        "threads, 51, 3, 2",
        "processes, 61, 1, 1"
    })
    void mazesGiveTheReferencesAnswer(String mode, long seed, int programs, int schedules) {
        var printed = new StringWriter();

        int exit = Fuzzer.execute(
                new PrintWriter(printed),
                mode,
                "--seed=" + seed,
                "--programs=" + programs,
                "--schedules=" + schedules,
                "--seconds=" + NO_LIMIT,
                "--give-up=" + NO_LIMIT);

        assertThat(printed.toString()).contains(mode + ": " + programs * schedules + " schedules, of which 0 failed");
        assertThat(exit).isZero();
    }

    @Test
    void anotherMazesAnswerIsCaught() throws Exception {
        Subject other = new MazeSettings(2, 0, 3).subject();

        assertThat(RealProcesses.run(new MazeSettings(1, 0, 3).check(), other, 1)
                        .violations())
                .extracting(Violation::promise)
                .containsOnly(Promise.P1);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXTREME", "SLOW", "LOSSY"})
    void aSeedRepeatsItsSchedule(Mode mode) throws Exception {
        var maze = new MazeSettings(1, 0, 3);
        Subject subject = maze.subject();

        assertThat(mode.run(maze, subject, 5, () -> false).trace())
                .isEqualTo(mode.run(maze, subject, 5, () -> false).trace())
                .isNotEqualTo(mode.run(maze, subject, 6, () -> false).trace());
    }

    @Test
    void longListsAreCutDownToWhatDiffers() {
        assertThat(Fuzzer.briefly(new Violation(Promise.P1, "the report is [a, b], but the reference's is [a, c]")))
                .isEqualTo("P1: the report is different: only the engine has [b], and only the reference [c]");
        assertThat(Fuzzer.briefly(new Violation(Promise.P1, "the report is [a, b], but the reference's is [b, a]")))
                .endsWith("[a, b], but the reference's is [b, a]");
    }
}
