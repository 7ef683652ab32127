package idem.cluster.local;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.UserState;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The folder for a local node's state, whose notes show if its data has gone back. The data is inside the cluster's folder, which is what
 * users back up and restore, so the notes are in the {@link UserState}.
 */
final class NodeNotes {
    private NodeNotes() {}

    /** Returns the folder. A new one begins with the notes that the node has kept in the cluster's folder. */
    static Path prepare(Path cluster, ClusterConfig config, int index, Address address) throws IOException {
        Path own = UserState.folderFor(config).orElseThrow(() -> new IOException("this user has no home"));
        Path folder = own.resolve("node-" + index);
        if (!Files.isDirectory(folder)) {
            Path draft = Secrets.createPrivateFolder(own.resolve("node-" + index + ".draft"));
            String names = "{partner,growth,progress}-*_" + address.port() + "{,.mirror}";
            try (DirectoryStream<Path> notes = Files.newDirectoryStream(cluster, names)) {
                for (Path note : notes) {
                    SealedFile.sync(
                            Files.copy(note, draft.resolve(note.getFileName()), StandardCopyOption.REPLACE_EXISTING));
                }
            }
            SealedFile.sync(draft);
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
            SealedFile.sync(own);
        }
        if (!Files.isWritable(folder)) {
            throw new IOException(folder + " can't be written");
        }
        return folder;
    }
}
