package idem.cluster.local;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A folder in the system's temporary one. If its process is killed, whoever next makes such a folder clears it away. The process locks
 * a file in it, whose name says whether the folder may go. It is thread-safe.
 */
public final class TemporaryFolder implements AutoCloseable {
    private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

    /** A process would lose its own lock by trying it. */
    private static final Set<Path> OWN = new HashSet<>();

    private final Path path;
    private final String disposableMark;
    private final String keptMark;
    private final FileChannel lock;
    private final List<Path> keptByKilled = new ArrayList<>();
    private boolean isKept;

    private TemporaryFolder() throws IOException {
        // A lock on a shared file system may not show on another machine.
        String host =
                Files.isReadable(HOST_NAME) ? Files.readAllLines(HOST_NAME).getFirst() : "";
        disposableMark = "disposable@" + host;
        keptMark = "kept@" + host;

        path = Files.createTempDirectory("idem-");
        Path draft = path.resolve("unlocked");
        lock = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try {
            var _ = lock.lock();
            Files.move(draft, path.resolve(disposableMark));
        } catch (IOException _) {
            // On a file system without locks it has no mark, so nobody else touches it.
        }
    }

    public static synchronized TemporaryFolder create() throws IOException {
        var folder = new TemporaryFolder();
        OWN.add(folder.path);
        try (DirectoryStream<Path> others = Files.newDirectoryStream(folder.path.resolveSibling(""), "idem-*")) {
            others.forEach(folder::clearIfAbandoned);
        } catch (IOException _) {
            // Some systems let nobody list the temporary folder.
        }
        return folder;
    }

    public Path path() {
        return path;
    }

    /** Lists the folders that were to be kept when their processes were killed. */
    public List<Path> keptByKilled() {
        return List.copyOf(keptByKilled);
    }

    /** Says whether it is to outlive this process, as it must while it has the only copy of something. */
    public synchronized void keep(boolean kept) throws IOException {
        isKept = kept;
        Path mark = path.resolve(kept ? disposableMark : keptMark);
        if (Files.exists(mark)) {
            Files.move(mark, path.resolve(kept ? keptMark : disposableMark));
            SealedFile.sync(path);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        try (lock) {
            if (isKept) {
                Files.deleteIfExists(path.resolve(keptMark));
            } else {
                Folders.delete(path);
            }
        }
    }

    private void clearIfAbandoned(Path other) {
        try {
            if (OWN.contains(other)
                    || !Files.isDirectory(other, LinkOption.NOFOLLOW_LINKS)
                    || !Files.getOwner(other).equals(Files.getOwner(path))) {
                return;
            }
            if (isAbandoned(other.resolve(disposableMark))) {
                Folders.delete(other);
            } else if (isAbandoned(other.resolve(keptMark))) {
                keptByKilled.add(other);
            }
        } catch (IOException | UncheckedIOException _) {
            // Another process is clearing it too, or its nodes are still dying.
        }
    }

    private static boolean isAbandoned(Path mark) throws IOException {
        if (!Files.isRegularFile(mark)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(mark, StandardOpenOption.WRITE)) {
            // Its process may have renamed it, and died, since it was opened.
            return channel.tryLock() != null && Files.exists(mark);
        }
    }
}
