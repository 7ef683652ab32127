package idem.cli.cluster;

import idem.cli.archive.ArchiveOption;
import idem.cli.archive.ArchiveWitness;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.ClusterSafeguards;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Safeguards.Setting;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem cluster set}. */
@Command(name = "set", description = "Show or change the cluster's archive, and whether it confirms runs by default.")
final class ClusterSetCommand extends Subcommand {
    private static final String OFF = "off";

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(names = "--archive", paramLabel = "PLACE", description = "A folder or s3://BUCKET/PREFIX, or off.")
    private @Nullable String archive;

    @Option(
            names = "--confirm",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether --confirm is the default of submissions.")
    private @Nullable Boolean confirm;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ClusterClient client = cluster.connectWithoutWitness(ClusterClient.USUAL_PATIENCE)) {
            boolean changes = archive != null || confirm != null;
            if (changes) {
                change(client);
            }
            // Only now, since the change may replace a witness that is gone.
            client.consult(cluster.safeguards());
            Safeguards now = (changes ? Errors.afterChange(client::status) : client.status()).safeguards();
            json.print(
                    "archive: " + (now.hasArchive() ? now.archive().value() : OFF) + "; confirm: " + now.confirms(),
                    new Json()
                            .put("archive", now.hasArchive() ? now.archive().value() : null)
                            .put("confirm", now.confirms()));
            return ExitCode.DONE;
        }
    }

    private void change(ClusterClient client) throws IOException {
        cluster.require(Role.OPERATOR);
        Optional<ArchiveWitness> former =
                new ClusterSafeguards(cluster.load(), cluster.folder(), stderr()).refuseIfGoneBack(client);
        var asked = new Safeguards(
                archiveSetting(), confirm == null ? Setting.UNSET : ClusterSafeguards.draw(confirm.toString()));
        if (archive != null && former.isPresent()) {
            markAsReplaced(former.get());
        }
        client.safeguard(asked, true);
        try {
            noteInFolder(asked);
        } catch (IOException e) {
            Errors.warn(
                    stderr(),
                    "the cluster has the setting, but " + cluster.folder() + " keeps its lines: " + Errors.describe(e));
        }
    }

    private void markAsReplaced(ArchiveWitness former) {
        try {
            former.markAsReplaced();
        } catch (IOException e) {
            Errors.warn(stderr(), "the former archive was not told that it is being replaced: " + Errors.describe(e));
        }
    }

    private Setting archiveSetting() {
        String place = archive;
        if (place == null) {
            return Setting.UNSET;
        }
        return place.equals(OFF)
                ? ClusterSafeguards.draw("")
                : Setup.attempt(() -> ClusterSafeguards.label(ArchiveOption.create(place), cluster.load()));
    }

    /** The lines still protect this folder's holder if the whole cluster goes back to before the setting. */
    private void noteInFolder(Safeguards asked) throws IOException {
        if (asked.hasArchive()) {
            ClusterConfig.archiveIn(cluster.folder(), asked.archive().value());
        } else if (asked.archive().isSet()) {
            ClusterConfig.unset(cluster.folder(), "archive");
        }
        if (asked.confirms()) {
            ClusterConfig.confirmByDefault(cluster.folder());
        } else if (asked.confirm().isSet()) {
            ClusterConfig.unset(cluster.folder(), "confirm");
        }
    }
}
