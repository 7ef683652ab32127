package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.RunStatus;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Ratis's leader steps down when it is given an entry that is too large for its log. */
@Execution(ExecutionMode.CONCURRENT)
class LargeSubmissionTest {
    @TempDir
    Path root;

    public static final class Idle implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("idler", RunsTest.Task.class, () -> {}).start();
        }
    }

    @Test
    void sixtyThousandInputFilesCostNoElection() throws IOException {
        Map<String, String> hashes = IntStream.range(0, 60_000)
                .boxed()
                .collect(Collectors.toMap(file -> "claims/" + file + ".csv", "%064x"::formatted));
        try (var cluster = new InProcessCluster(root, 1)) {
            Leader leader = cluster.client.status().leader();
            long run = cluster.client.submit("many", check(Idle.class), new byte[1], hashes);
            RunStatus end = cluster.client.await(run, _ -> {}, _ -> {});

            assertThat(cluster.client.inputHashes(end)).isEqualTo(hashes);
            assertThat(cluster.client.status().leader()).isEqualTo(leader);
        }
    }

    @Test
    void aSubmissionThatTheLogCannotHoldIsRefusedInSoManyWords() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Leader leader = cluster.client.status().leader();
            assertThatThrownBy(
                            () -> cluster.client.submit("n".repeat(5 << 20), check(Idle.class), new byte[1], Map.of()))
                    .hasMessageContaining("too large");
            assertThat(cluster.client.status().leader()).isEqualTo(leader);
        }
    }

    private static CheckedProgram check(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
    }
}
