package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A supervisor starts a node again unless it exits with 2, so that code is only for what can't pass by itself. */
@Timeout(240)
class NodeExitTest {
    @TempDir
    Path folder;

    private Address address;
    private ClusterConfig config;
    private Path data;
    private Path log;

    @BeforeEach
    void describeACluster() throws IOException {
        address = FreePorts.onLoopback(1).getFirst();
        config = ClusterConfig.create(folder.resolve("cluster"), List.of(address), false);
        data = Files.createDirectory(folder.resolve("data"));
        log = folder.resolve("log");
    }

    @Test
    void aNewNodeWhoseDiskIsFullMayBeStartedAgain() throws Exception {
        int exitCode = start("ulimit -f 0").waitFor();

        assertThat(exitCode).isOne();
        assertThat(data.resolve("lock")).exists();
    }

    @Test
    void soMayOneThatCouldNotFollowARecovery() throws Exception {
        Process node = start(":");
        try (Transport transport = Transport.client(config)) {
            while (node.isAlive() && !Files.readString(log).contains("listening")) {
                Thread.sleep(50);
            }
            Files.createDirectory(data.resolve("era.mirror"));
            var enter = new Request.EnterGeneration(config.generation().next());
            do {
                var _ = new Calls(transport).send(address, enter, Duration.ofSeconds(10));
            } while (!node.waitFor(10, TimeUnit.SECONDS));

            assertThat(log).content().contains("but it could not");
            assertThat(node.exitValue()).isOne();
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void aPathThatLeadsThroughAFileIsBadUsage() {
        Path cluster = folder.resolve("cluster");
        Invocation node = Invocation.of(
                "node",
                "--cluster",
                cluster,
                "--address",
                address,
                "--data",
                cluster.resolve("cluster.properties/data"));

        assertThat(node.exitCode()).as(node.err()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    private Process start(String prelude) throws IOException {
        return NodeProcess.start(
                prelude, log, "--cluster=" + folder.resolve("cluster"), "--address=" + address, "--data=" + data);
    }
}
