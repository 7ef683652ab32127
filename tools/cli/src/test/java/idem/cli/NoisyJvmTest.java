package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.client.IdemClient;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a copy of {@code ./idem} where every JVM has an agent that logs to standard output. */
class NoisyJvmTest {
    static final Path PROJECT = Path.of("../..").toAbsolutePath();

    @TempDir
    Path root;

    public static final class Agent {
        private Agent() {}

        public static void premain(String options) {
            PrintStream out = System.out;
            out.println("{\"agent\":\"started\"}");
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    out.print("{\"agent\":\"alive\"}\nand half a line");
                    out.flush();
                    LockSupport.parkNanos(5_000_000);
                }
            });
        }
    }

    @Test
    void aNodeStartsAndBothClientsAreAnswered() throws Exception {
        String idem = writeCommand();
        String address = FreePorts.onLoopback(1).getFirst().toString();
        var _ = run(idem + " cluster init " + address);
        Path log = root.resolve("node.log");
        Process node = new ProcessBuilder(idem, "node", "--address", address, "--data", "data", "--found")
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            for (int tries = 0; Shell.run(root, Map.of(), idem + " status").exitCode() != 0; tries++) {
                assertThat(node.isAlive() && tries < 20)
                        .as(Files.readString(log))
                        .isTrue();
            }
            var _ = run(idem + " submit hello");

            try (var client = new IdemClient(root.resolve("cluster"), idem, _ -> {})) {
                assertThat(client.runs()).hasSize(1);
            }
            assertThat(run(
                            "python3 -B -c 'import idem, sys; print(len(idem.Client(\"cluster\", command=sys.argv[1]).runs()))' "
                                    + idem))
                    .isEqualTo("1\n");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private String run(String line) throws Exception {
        Shell ran = Shell.run(
                root, Map.of("PYTHONPATH", PROJECT.resolve("public/python").toString()), line);
        assertThat(ran.exitCode()).as(ran.output()).isZero();
        return ran.output();
    }

    private String writeCommand() throws IOException {
        var _ = Launcher.copy(PROJECT, root);
        Launcher.writeJar(root.resolve("agent.jar"), "Premain-Class", Agent.class.getName());
        Path command = Files.writeString(root.resolve("noisy"), """
                #!/bin/sh
                export JAVA_HOME='%s' IDEM_CLUSTER='%2$s/cluster' JAVA_TOOL_OPTIONS='-Xmx512m -verbose:gc -javaagent:%2$s/agent.jar'
                exec '%2$s/idem' "$@"
                """.formatted(System.getProperty("java.home"), root));
        return Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"))
                .toString();
    }
}
