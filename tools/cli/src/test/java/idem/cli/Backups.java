package idem.cli;

import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Restores the data folders of a local cluster. */
final class Backups {
    private Backups() {}

    static void restore(Path backup, Path data) throws IOException {
        Folders.delete(data);
        Folders.copy(backup, data);
    }

    /** The voters' notes of their progress go too, so they can't tell, and serve the older state. */
    static void restoreUnnoticed(Path backup, Path data) throws IOException {
        restoreWithTheNotes(backup, data);
        reboot(data.resolve("../.."));
    }

    /** Only the machine's memory is left to show it. */
    static void restoreWithTheNotes(Path backup, Path data) throws IOException {
        restore(backup, data);
        try (var notes = Files.newDirectoryStream(data.resolve("../.."), "progress-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
    }

    /** Removes what a local cluster's nodes have left in this machine's memory. */
    static void reboot(Path cluster) throws IOException {
        ClusterConfig config = ClusterConfig.load(cluster);
        for (Address node : config.founders()) {
            for (ClusterGeneration generation : List.of(ClusterGeneration.FIRST, config.generation())) {
                new RestartMarkerFile(RestartMarkerFile.usualFolder(), config, node, generation).delete();
            }
        }
    }
}
