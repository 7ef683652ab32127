package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of one node in this process, and the commands that are given to it. */
final class OneNode implements AutoCloseable {
    private final Path cluster;
    private final NodeSettings settings;
    private @Nullable NodeRunner node;

    OneNode(Path folder) throws IOException {
        cluster = folder.resolve("cluster");
        List<Address> addresses = FreePorts.onLoopback(1);
        ClusterConfig config = ClusterConfig.create(cluster, addresses, false);
        Path data = folder.resolve("data");
        Node.format(config, addresses.getFirst(), data);
        settings = new NodeSettings(config, addresses.getFirst(), "only", data, 1, false, false);
        start();
    }

    void start() throws IOException {
        node = NodeRunner.start(settings);
    }

    Path cluster() {
        return cluster;
    }

    Invocation idem(int exitCode, Object... words) {
        Invocation done = Invocation.of(
                Stream.concat(Stream.of(words), Stream.of("--cluster", cluster)).toArray());
        assertThat(done.exitCode()).as(done.err()).isEqualTo(exitCode);
        return done;
    }

    /** Stops the node, which can be started again. */
    @Override
    public void close() throws IOException {
        if (node != null) {
            node.close();
            node = null;
        }
    }
}
