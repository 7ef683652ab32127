package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.subprocess.CheckProcess;
import idem.cluster.node.subprocess.ReplayProcess;
import idem.cluster.warmup.Exercise;
import idem.engine.plan.Submission;
import idem.engine.replay.Sample;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's other processes inherit its environment, and with it any option that has a JVM print to standard output. */
class NoisyChildrenTest {
    @ParameterizedTest
    @ValueSource(strings = {"check", "rewire", "replay"})
    void theNodeStillHearsItsProcess(String child) throws Exception {
        List<String> command = CheckProcess.commandOf(NoisyChildrenTest.class, 512L << 20);
        command.add(child);
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:+PrintCommandLineFlags");
        Process node = builder.start();

        String output = node.inputReader().readAllAsString();
        assertThat(node.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) throws IOException {
        switch (arguments[0]) {
            case "check" -> new CheckProcessTest().anObjectionComesBack();
            case "rewire" -> new RewireProcessTest().aProcessOfAnotherBuildThanItsNodeWiresNothing();
            default -> replayNothing();
        }
    }

    private static void replayNothing() {
        byte[] plan = Submission.inShards(Verifier.check(ProgramSource.ofClass(Exercise.class), MemoryInput.EMPTY), 1)
                .plan();
        try (var process = new ReplayProcess()) {
            assertThat(process.replay(
                                    plan,
                                    new Sample(() -> 0, new Sample.Limits(1, 1, 1, List.of())).take(),
                                    60_000_000_000L)
                            .join()
                            .startNs())
                    .as("the cost of starting, which only a process that answers is charged")
                    .isPositive();
        }
    }
}
