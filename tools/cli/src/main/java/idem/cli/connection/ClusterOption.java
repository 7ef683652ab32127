package idem.cli.connection;

import idem.cli.archive.RememberedHolds;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.Setup;
import idem.cluster.access.Permissions;
import idem.cluster.client.ClientMemory;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.KeptConnections;
import idem.cluster.client.KnownNodes;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ConnectivityCheck;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import idem.cluster.transport.TurnedAwayException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code --cluster DIR}, the folder that says where a cluster is and lets its holder in. */
public final class ClusterOption {
    private static final int MOST_KEPT = 8;

    private static volatile KeptConnections connections = KeptConnections.NONE;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:IDEM_CLUSTER:-idem-cluster}",
            description = "The cluster's folder (default: $IDEM_CLUSTER, or idem-cluster).")
    private Path folder = Path.of("");

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    private @Nullable ClusterSafeguards safeguards;
    private @Nullable ClientMemory memory;
    private @Nullable Consumer<String> onOutage;

    /** Has this process's later commands use each other's connections. */
    public static void keepConnections() {
        connections = new KeptConnections(MOST_KEPT);
    }

    public Path folder() {
        return folder;
    }

    public ClusterConfig load() {
        return Setup.attempt(() -> ClusterConfig.load(folder));
    }

    public Principal principal() {
        return Setup.attempt(load()::principal);
    }

    /** Spares a command its work if the cluster would refuse it. */
    public void require(Role needed) {
        Permissions.objectionTo(principal(), needed).ifPresent(why -> {
            throw CommandException.runFailed(why);
        });
    }

    /** Asks for the cluster's status, and warns if it has forgotten runs, and refuses a name that would mislead. */
    public ClusterStatus checkedStatus(ClusterClient client, RunOption run, PrintWriter err) throws IOException {
        return checked(_ -> client.status(), run, err);
    }

    /** Does the same for a command that needs to know of no other run, and returns the one that is named. */
    public RunStatus checkedRun(ClusterClient client, RunOption run, PrintWriter err) throws IOException {
        return run.find(checked(log -> log.completed(run.outlineFrom(client), client), run, err));
    }

    private ClusterStatus checked(Function<SubmissionLog, ClusterStatus> ask, RunOption run, PrintWriter err)
            throws IOException {
        SubmissionLog submitted = new SubmissionLog(folder);
        ClusterStatus status = ask.apply(submitted);
        submitted.warnOfForgotten(status, err);
        run.checkAgainst(submitted, status);
        return status;
    }

    /** Asks for the cluster's status and only warns, for a command that is about no one run. */
    public ClusterStatus warnOfForgotten(ClusterClient client, PrintWriter err) throws IOException {
        SubmissionLog submitted = new SubmissionLog(folder);
        ClusterStatus status = client.status();
        submitted.warnOfForgotten(status, err);
        return status;
    }

    public synchronized ClusterSafeguards safeguards() throws IOException {
        if (safeguards == null) {
            safeguards =
                    new ClusterSafeguards(load(), folder, command.commandLine().getErr());
        }
        return safeguards;
    }

    public synchronized ClientMemory memory() {
        if (memory == null) {
            memory = ClientMemory.of(
                    load(), folder, why -> Errors.warn(command.commandLine().getErr(), why));
        }
        return memory;
    }

    public RememberedHolds rememberedHolds() {
        return new RememberedHolds(load(), command.commandLine().getErr());
    }

    /** Has clients {@link ClusterClient#waitThroughOutages wait through outages} from the start, even if no node is up. */
    public void waitThroughOutages(Consumer<String> warn) {
        onOutage = warn;
    }

    /** Connects, or says at once why it can't. Later calls wait for a leader for as long as {@code patience}. */
    public ClusterClient connect(Duration patience) throws IOException, InterruptedException {
        ClusterSafeguards witness = safeguards();
        ClusterClient client = connectWithoutWitness(patience);
        witness.tellThrough(client);
        client.consult(witness);
        return client;
    }

    /** Is for the command that replaces a witness, which may be gone. */
    public ClusterClient connectWithoutWitness(Duration patience) throws IOException, InterruptedException {
        ClusterConfig config = load();
        ClusterClient client = Setup.attempt(() -> ClusterClient.connect(config, patience, connections));
        try {
            KnownNodes known = KnownNodes.forCommand(folder, config);

            client.whenLostAsk(known::allByNow);
            client.onStatus(known::learn);
            client.rememberIn(memory());
            // A command may be given a run's identity, so RunOption judges the name.
            client.leaveDoubtsToCaller();
            if (onOutage != null) {
                client.waitThroughOutages(onOutage);
            }
            Optional<Address> resumed = client.resumedWith();
            client.alsoAsk(
                    resumed.isPresent() ? resumed.get() : ConnectivityCheck.find(config, known.all()), known.all());
            return client;
        } catch (IOException e) {
            String why = String.valueOf(e.getMessage());
            if (onOutage != null && !(e instanceof TurnedAwayException)) {
                Errors.warn(command.commandLine().getErr(), "waiting, since " + why);
                return client;
            }
            client.close();
            throw e instanceof TurnedAwayException ? CommandException.badUsage(why) : CommandException.runFailed(why);
        }
    }
}
