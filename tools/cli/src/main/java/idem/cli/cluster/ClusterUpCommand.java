package idem.cli.cluster;

import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.report.Json;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem cluster up}. */
@Command(
        name = "up",
        description = {
            "Start whichever of a local cluster's nodes are not running, making the cluster if need be.",
            "It remembers --nodes, --heap and --cores; give any other option each time."
        })
final class ClusterUpCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(names = "--foreground", description = "Stay until Ctrl-C, and stop the nodes then.")
    private boolean foreground;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = cluster.folder();
        local.recallSizeFrom(folder);
        int founders = local.foundersIn(folder);
        NodeOptions options = local.forEachStandingOf(founders);
        Training.beforeStarting(founders);
        Lifetime lifetime = foreground ? Lifetime.TIED : Lifetime.DETACHED;
        List<String> failures = new ArrayList<>();
        try (LocalCluster up = Setup.attempt(() -> LocalCluster.resume(folder, options, lifetime, failures::add))) {
            local.recordSizeIn(folder);
            failures.forEach(failure -> Errors.say(stderr(), failure));
            up.awaitedRecovery().ifPresent(why -> Errors.warn(stderr(), why));
            json.print(
                    failures.isEmpty() ? whole(up, folder) : partial(up, folder),
                    new Json()
                            .put(
                                    "nodes",
                                    up.nodes().stream()
                                            .map(ClusterUpCommand::describe)
                                            .toList())
                            .put("failures", failures));
            while (foreground
                    && up.nodes().stream().anyMatch(node -> node.process().isPresent())) {
                Thread.sleep(Duration.ofSeconds(1));
            }
            up.leaveRunning();
        }
        return failures.isEmpty() ? ExitCode.DONE : ExitCode.RUN_FAILED;
    }

    private static String whole(LocalCluster up, Path folder) {
        return "the cluster in " + folder + " is up (nodes: " + up.nodes().size()
                + "); stop it with `idem cluster down`"
                + System.lineSeparator()
                + "each node counts as a machine, so results outlive the loss of a node, but not of this machine's disk";
    }

    private static String partial(LocalCluster up, Path folder) {
        long running =
                up.nodes().stream().filter(node -> node.process().isPresent()).count();
        return running + " of the " + up.nodes().size() + " nodes in " + folder
                + " are left running; `idem status` shows whether they answer, and `idem cluster down` stops them";
    }

    static Json describe(LocalNode node) {
        return new Json()
                .put("address", node.address())
                .put("pid", node.process().map(ProcessHandle::pid).orElse(null))
                .put("data", node.data())
                .put("log", node.log());
    }
}
