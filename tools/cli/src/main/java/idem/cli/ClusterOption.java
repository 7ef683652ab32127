package idem.cli;

import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cluster.access.Permissions;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.KnownNodes;
import idem.cluster.protocol.ClusterStatus;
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
import picocli.CommandLine.Option;

/** {@code --cluster DIR}, the folder that says where a cluster is and lets its holder in. */
final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:IDEM_CLUSTER:-idem-cluster}",
            description = "The cluster's folder (default: $IDEM_CLUSTER, or idem-cluster).")
    private Path folder = Path.of("");

    Path folder() {
        return folder;
    }

    ClusterConfig load() {
        return Setup.attempt(() -> ClusterConfig.load(folder));
    }

    Principal principal() {
        return Setup.attempt(load()::principal);
    }

    /** Spares a command its work if the cluster would refuse it. */
    void require(Role needed) {
        Permissions.objectionTo(principal(), needed).ifPresent(why -> {
            throw CommandException.runFailed(why);
        });
    }

    /** Asks for the cluster's status, and warns if it has forgotten runs, and refuses a name that would mislead. */
    ClusterStatus checkedStatus(ClusterClient client, RunOption run, PrintWriter err) throws IOException {
        SubmissionLog submitted = new SubmissionLog(folder);
        ClusterStatus status = client.status();
        submitted.warnOfForgotten(status, err);
        run.checkAgainst(submitted, status);
        return status;
    }

    /** Asks for the cluster's status and only warns, for a command that is about no one run. */
    ClusterStatus warnOfForgotten(ClusterClient client, PrintWriter err) throws IOException {
        SubmissionLog submitted = new SubmissionLog(folder);
        ClusterStatus status = client.status();
        submitted.warnOfForgotten(status, err);
        return status;
    }

    /** Returns the archive that the folder names, if any. */
    Optional<ObjectStore> archive() throws IOException {
        var _ = load();
        return ClusterConfig.archiveOf(folder).map(place -> Setup.attempt(() -> ObjectStore.at(place)));
    }

    /** Connects, or says at once why it can't. Later calls wait for a leader for as long as {@code patience}. */
    ClusterClient connect(Duration patience) throws IOException, InterruptedException {
        ClusterConfig config = load();
        Optional<ObjectStore> archive = archive();
        ClusterClient client = Setup.attempt(() -> ClusterClient.connect(config, patience));
        try {
            KnownNodes known = KnownNodes.forCommand(folder, config);
            client.alsoAsk(ConnectivityCheck.find(config, known.all()), known.all());
            client.whenLostAsk(known::allByNow);
            client.onStatus(known::learn);
            archive.ifPresent(store -> client.consult(new ArchiveWitness(store, config)));
            // A command may be given a run's identity, so RunOption judges the name.
            client.leaveDoubtsToCaller();
            return client;
        } catch (IOException e) {
            client.close();
            String why = String.valueOf(e.getMessage());
            throw e instanceof TurnedAwayException ? CommandException.badUsage(why) : CommandException.runFailed(why);
        }
    }
}
