package idem.cluster.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.watchdog.LogBuffer;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * The process of an {@link AttachedWorker}. It ends with its server, however that ends.
 *
 * <pre>
 * arguments: CLUSTER_FOLDER ADDRESS LOCAL_ADDRESS MACHINE ZONE DATA STATE CORES WARM_UP_S GRACE_S
 * </pre>
 */
public final class WorkerMain {
    /** A JVM that can't start exits so too. */
    static final int CANNOT_RUN = 1;

    private static final int PR_SET_PDEATHSIG = 1;
    private static final long SIGKILL = 9;

    private WorkerMain() {}

    static List<String> commandFor(NodeSettings server, Path data, Duration warmUp, Duration grace) {
        return List.of(
                WorkerMain.class.getName(),
                String.valueOf(server.config().folder()),
                server.address().toString(),
                server.local().toString(),
                server.machine(),
                server.zone(),
                data.toString(),
                Objects.toString(server.state(), ""),
                Integer.toString(server.cores()),
                Long.toString(warmUp.toSeconds()),
                Long.toString(grace.toSeconds()));
    }

    public static void main(String[] arguments) {
        LogBuffer.install();
        Thread.ofPlatform().name("idem-parent").daemon().start(WorkerMain::endWithServer);
        try {
            NodeRunner node = NodeRunner.start(new NodeSettings(
                            ClusterConfig.load(Path.of(arguments[0])),
                            Address.parse(arguments[1]).attachedWorker(),
                            arguments[3],
                            Path.of(arguments[5]),
                            Integer.parseInt(arguments[7]),
                            false,
                            true)
                    .listeningAt(Address.parse(arguments[2]).attachedWorker())
                    .withRole(true, arguments[4])
                    .withState(arguments[6].isEmpty() ? null : Path.of(arguments[6])));
            node.leaveOnSignal(Duration.ofSeconds(Long.parseLong(arguments[9])));
            var _ = node.warmUp(Duration.ofSeconds(Long.parseLong(arguments[8])));
            System.err.println(node.refusal().join());
        } catch (IOException | RuntimeException e) {
            System.err.println("the node's worker can't start: " + e);
        }
        LogBuffer.drain();
        Runtime.getRuntime().halt(CANNOT_RUN);
    }

    /** The signal ends even a process that is paused or thrashing, but only if the server was still there when it was asked for. */
    @SuppressWarnings("restricted") // Nodes are started with native access, which Netty needs too.
    private static void endWithServer() {
        Linker linker = Linker.nativeLinker();
        try {
            int _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("prctl"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(PR_SET_PDEATHSIG, SIGKILL);
        } catch (Throwable e) {
            System.err.println("could not ask to be killed with the server: " + e);
        }
        NodeMain.haltWithParent();
    }
}
