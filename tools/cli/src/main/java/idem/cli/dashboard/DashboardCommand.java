package idem.cli.dashboard;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cli.runs.StatusCommand;
import idem.cluster.client.ClusterClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem dashboard}. */
@Command(
        name = "dashboard",
        description = {
            "Serve a read-only web page and Prometheus metrics, until Ctrl-C.",
            "It listens on loopback only; from another machine, use `ssh -L 7780:localhost:7780`."
        })
public final class DashboardCommand extends ClientCommand {
    @Option(names = "--port", paramLabel = "PORT", description = "0 for any free one (default: ${DEFAULT-VALUE}).")
    private int port = 7780;

    @Option(
            names = "--every",
            paramLabel = "SECONDS",
            description = "How often to ask the nodes (default: ${DEFAULT-VALUE}).")
    private double everySeconds = 2;

    @Override
    public Duration patience() {
        return StatusCommand.PATIENCE;
    }

    @Override
    public int call(ClusterClient client) throws InterruptedException {
        if (everySeconds < 0.1) {
            throw CommandException.badUsage("--every must be at least 0.1 seconds");
        }
        try (Lookout lookout = new Lookout(client, Duration.ofMillis(Math.round(everySeconds * 1e3)));
                LoopbackServer server = Setup.attempt(
                        () -> new LoopbackServer(port, new DashboardRoutes(client, lookout, cluster.folder())))) {
            json.print(
                    "the dashboard is at " + server.address() + ", and its metrics at " + server.openAddress()
                            + "metrics",
                    new Json().put("url", server.address()));
            stdout().flush();
            Thread.sleep(Long.MAX_VALUE);
        }
        return ExitCode.DONE;
    }
}
