package idem.cli;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.UserState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Restores the data folders of a local cluster. */
final class Backups {
    private Backups() {}

    static void restore(Path backup, Path data) throws IOException {
        Folders.delete(data);
        Folders.copy(backup, data);
    }

    /** The voters' notes of their progress go too, and so does the client's memory. So nobody can tell, and the older state is served. */
    static void restoreUnnoticed(Path backup, Path data) throws IOException {
        restoreWithTheNotes(backup, data);
        reboot(data.resolve("../.."));
    }

    /** Only the machine's memory is left to show it. */
    static void restoreWithTheNotes(Path backup, Path data) throws IOException {
        restore(backup, data);
        Path cluster = data.resolve("../..");
        try (Stream<Path> files = Files.walk(stateOf(cluster))) {
            for (Path note : files.filter(file -> file.getFileName().toString().startsWith("progress-"))
                    .toList()) {
                Files.delete(note);
            }
        }
        becomeANewClient(cluster);
    }

    static void becomeANewClient(Path cluster) throws IOException {
        loseTheHome(cluster);
        try (var notes = Files.newDirectoryStream(cluster, "seen-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
    }

    static void loseTheHome(Path cluster) throws IOException {
        Folders.delete(memoryOf(cluster));
        Folders.delete(stateOf(cluster).resolve("holds"));
    }

    static Path memoryOf(Path cluster) throws IOException {
        return stateOf(cluster).resolve("seen");
    }

    static Path stateOf(Path cluster) throws IOException {
        return UserState.folderFor(ClusterConfig.load(cluster)).orElseThrow();
    }

    /** Removes what a local cluster's nodes have left in this machine's memory. */
    static void reboot(Path cluster) throws IOException {
        ClusterConfig config = ClusterConfig.load(cluster);
        Path memory = RestartMarkerFile.usualFolder();
        if (memory == null) {
            return;
        }
        for (Address node : config.founders()) {
            MirroredFile.delete(RestartMarkerFile.generationFile(memory, config, node));
            for (ClusterGeneration generation : List.of(ClusterGeneration.FIRST, config.generation())) {
                new RestartMarkerFile(memory, config, node, generation).delete();
            }
        }
    }
}
