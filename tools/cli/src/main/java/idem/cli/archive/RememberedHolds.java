package idem.cli.archive;

import idem.cli.command.Errors;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.UserState;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The holds and cancels that one user's commands have made, for a recovery by that user whose disks are all older. They are kept in the
 * user's state folder, as a witness keeps everybody's. A folder that can't be used fails no command.
 */
public record RememberedHolds(ClusterConfig cluster, PrintWriter err) {
    private static final String FOLDER = "holds/";

    /** Notes what the cluster now says of a run, and of all holds. */
    public void note(ClusterClient client, String identity) {
        Optional<Path> state = UserState.folderFor(cluster);
        try {
            if (state.isPresent()) {
                ClusterStatus status = client.outline(identity);
                Secrets.createPrivateFolder(state.get());
                WitnessedHolds kept = in(state.get());
                for (boolean done = false; !done; ) {
                    var items = kept.store().list(FOLDER);
                    done = kept.include(items, status) || kept.keep(items, status);
                }
            }
        } catch (IOException | ClusterException e) {
            Errors.warn(
                    err,
                    "this client could not note the change, so repeat it after any recovery: " + Errors.describe(e));
        }
    }

    public HoldsAndCancels read() {
        Optional<Path> state = UserState.folderFor(cluster).filter(Files::isDirectory);
        Optional<HoldsAndCancels> found = state.isPresent() ? Optional.empty() : Optional.of(HoldsAndCancels.NONE);
        try {
            while (found.isEmpty()) {
                WitnessedHolds kept = in(state.orElseThrow());
                found = kept.read(kept.store().list(FOLDER), key -> warnOfLoss(key + " is damaged"));
            }
            return found.get();
        } catch (IOException e) {
            warnOfLoss(Errors.describe(e));
            return HoldsAndCancels.NONE;
        }
    }

    private void warnOfLoss(String why) {
        Errors.warn(
                err,
                "this client's note of its holds and cancels can't be read, so repeat any that is missing: " + why);
    }

    private static WitnessedHolds in(Path state) {
        return new WitnessedHolds(new FolderStore(state), FOLDER);
    }
}
