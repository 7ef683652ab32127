package idem.cli.command;

import idem.cluster.local.TemporaryFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty temporary folder that goes when it is closed, or when the process exits. */
public final class ScratchFolder implements AutoCloseable {
    private final TemporaryFolder folder;
    private final Path path;
    private final Thread atExit;

    public ScratchFolder() throws IOException {
        folder = TemporaryFolder.create();
        // That one holds its mark, which must not pass for a result.
        path = Files.createDirectory(folder.path().resolve("scratch"));
        atExit = new Thread(this::delete);
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    public Path path() {
        return path;
    }

    @Override
    public void close() {
        delete();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    private void delete() {
        try {
            folder.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
