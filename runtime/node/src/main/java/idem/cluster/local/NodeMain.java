package idem.cluster.local;

import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.watchdog.LogBuffer;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.verifier.UnsuitableJvmException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The process of one local node.
 *
 * <pre>
 * arguments: CLUSTER_FOLDER INDEX CORES ALLOW_FAULTS LIFETIME IS_TEMPORARY
 * </pre>
 */
public final class NodeMain {
    static final String WARM_UP_PROPERTY = "idem.warmup.seconds";

    private NodeMain() {}

    public static void main(String[] arguments) {
        LogBuffer.install();
        if (Lifetime.valueOf(arguments[4]) == Lifetime.TIED) {
            Thread.ofPlatform().name("idem-parent").daemon().start(NodeMain::haltWithParent);
        }
        try {
            Path cluster = Path.of(arguments[0]);
            ClusterConfig config = ClusterConfig.load(cluster);
            int index = Integer.parseInt(arguments[1]);
            NodeFiles files = NodeFiles.of(cluster, index);
            Address address = LocalRoll.addresses(cluster, config).get(index);
            Path state = Boolean.parseBoolean(arguments[5]) ? null : stateFolder(cluster, config, index, address);
            NodeSettings settings = new NodeSettings(
                            config,
                            address,
                            "local-" + index,
                            files.data(),
                            Integer.parseInt(arguments[2]),
                            Boolean.parseBoolean(arguments[3]),
                            true)
                    .withState(state)
                    .delegating(AttachedWorker.isExpected());
            NodeRunner node = NodeRunner.start(settings);
            Duration warmUp = Duration.ofSeconds(Long.getLong(WARM_UP_PROPERTY, 0));
            var _ = AttachedWorker.start(settings, warmUp, Duration.ZERO);
            Files.writeString(files.listening(), "");
            var _ = node.warmUp(warmUp).thenRun(() -> noteWarmedUp(files));
            System.err.println(node.refusal().join());
        } catch (IOException | UnsuitableJvmException e) {
            System.err.println(e.getMessage());
        }
        LogBuffer.drain();
        Runtime.getRuntime().halt(1);
    }

    private static void noteWarmedUp(NodeFiles files) {
        try {
            Files.writeString(files.warmedUp(), "");
        } catch (IOException e) {
            System.err.println("could not note the end of the warm-up: " + e);
        }
    }

    /** The parent holds the other end of standard input, and the system closes it however the parent dies. */
    static void haltWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            System.err.println("lost sight of the parent process: " + e.getMessage());
        }
        LogBuffer.drain();
        Runtime.getRuntime().halt(0);
    }

    /** Returns null for the cluster's folder, which still shows a restore of the data folders alone. */
    private static @Nullable Path stateFolder(Path cluster, ClusterConfig config, int index, Address address) {
        try {
            return NodeNotes.prepare(cluster, config, index, address);
        } catch (IOException e) {
            System.err.println(
                    "this node keeps its notes in " + cluster + ", and won't notice if that is restored: " + e);
            return null;
        }
    }
}
