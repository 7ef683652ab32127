package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulateCommandTest {
    @Test
    void aSeedReplaysTheSameSchedules() {
        Object[] command = {"simulate", "tangle", "--set", "seed=7", "--seed", 40, "--schedules", 3};
        Invocation first = Invocation.of(command);
        assertThat(first.exitCode()).as(first.err()).isZero();
        assertThat(first.out()).contains("epochs committed", "tangle kept every promise (schedules: 3)");
        assertThat(Invocation.of(command)).isEqualTo(first);
    }

    @Test
    void wholeNodesReplayToo() {
        Object[] command = {"simulate", "tangle", "--set", "seed=7", "--nodes", 6, "--seed", 40};
        Invocation first = Invocation.of(command);
        assertThat(first.exitCode()).as(first.err()).isZero();
        assertThat(first.out()).contains("elections", "tangle kept every promise (schedules: 1)");
        assertThat(Invocation.of(command)).isEqualTo(first);
    }

    @Test
    void aRunWithSickMachinesIsTimedAgainstOneWithout() {
        Invocation timed = Invocation.of("simulate", "hello", "--nodes", 6, "--standard-faults", "--sick");
        assertThat(timed.exitCode()).as(timed.err()).isZero();
        assertThat(timed.out()).contains("with neither: total ", "times as long: total ", "the machines' speeds");
        assertThat(Invocation.of("simulate", "hello", "--nodes", 5, "--sick").err())
                .contains("--sick needs at least 6 nodes");
    }

    @Test
    void aRefusedProgramIsNotSimulated() {
        assertThat(Invocation.of("simulate", "racy").exitCode()).isEqualTo(3);
    }
}
