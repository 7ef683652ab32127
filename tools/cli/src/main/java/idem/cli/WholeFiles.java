package idem.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/**
 * Writes files that are whole and synced, or absent, wherever the process ends. Each is first a draft, whose name begins
 * with a dot. Its own name outlives a power cut once {@link #syncFolder} has returned.
 */
final class WholeFiles {
    /** The JDK copies all of a write outside the heap, and keeps that memory. */
    private static final int PIECE_BYTES = 1 << 20;

    private WholeFiles() {}

    /** Fails if the name is taken, also by one that this file system does not tell from it. */
    static void create(Path file, byte[] content) throws IOException {
        Path draft = draftOf(file);
        try {
            write(draft, content);
            try {
                Files.createLink(file, draft);
            } catch (FileAlreadyExistsException taken) {
                throw taken;
            } catch (FileSystemException | UnsupportedOperationException _) {
                // Some file systems have no links. A move also refuses a name that is taken, but not in one step.
                Files.move(draft, file);
            }
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static void replace(Path file, byte[] content) throws IOException {
        Path draft = draftOf(file);
        try {
            write(draft, content);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Syncs the names in a folder. One that may be written but not read can't be opened for that. */
    static void syncFolder(Path folder) throws IOException {
        if (Files.isReadable(folder)) {
            try (FileChannel channel = FileChannel.open(folder)) {
                channel.force(true);
            }
        }
    }

    /** Says whether a file's name is that of a draft, such as a process that was killed may have left. */
    static boolean isDraft(String name) {
        return name.startsWith(".idem-") && name.endsWith(".part");
    }

    private static Path draftOf(Path file) {
        Path draft = file.resolveSibling(".idem-" + UUID.randomUUID() + ".part");
        draft.toFile().deleteOnExit();
        return draft;
    }

    private static void write(Path draft, byte[] content) throws IOException {
        try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int done = 0; done < content.length; ) {
                done += channel.write(ByteBuffer.wrap(content, done, Math.min(PIECE_BYTES, content.length - done)));
            }
            channel.force(true);
        }
    }
}
