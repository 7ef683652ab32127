package idem.cli;

import idem.cluster.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Restores the data folders of a local cluster. */
final class Backups {
    private Backups() {}

    static void restore(Path backup, Path data) throws IOException {
        Folders.delete(data);
        Folders.copy(backup, data);
    }

    /** The voters' notes of their progress go too, so they can't tell, and serve the older state. */
    static void restoreUnnoticed(Path backup, Path data) throws IOException {
        restore(backup, data);
        try (var notes = Files.newDirectoryStream(data.resolve("../.."), "progress-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
    }
}
