package idem.cluster.disks;

import idem.cluster.store.Folders;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What of a folder would outlive a power cut. It gives no more than POSIX promises: a file's bytes last once the file has
 * been synced, and its name once its folder has.
 */
final class Platter implements AutoCloseable {
    private static final int SECTOR_BYTES = 512;

    private static final class Inode {
        /** Kept open so that the system gives this inode's number to no other. */
        final FileChannel handle;

        final boolean isFolder;
        Map<String, Inode> names = Map.of();
        byte[] bytes = {};

        Inode(Path path, boolean isFolder) throws IOException {
            this.handle = FileChannel.open(path);
            this.isFolder = isFolder;
        }
    }

    private final Path root;
    private final Map<Object, Inode> inodes = new HashMap<>();

    /** Takes all that the folder holds to be durable. */
    Platter(Path root) throws IOException {
        this.root = root;
        for (Path path : walk(root)) {
            sync(path);
        }
    }

    /** Lists a folder and all that is in it, parents first, though files may come and go meanwhile. */
    static List<Path> walk(Path folder) {
        List<Path> paths = new ArrayList<>(List.of(folder));
        for (int i = 0; i < paths.size(); i++) {
            paths.addAll(children(paths.get(i)));
        }
        return paths;
    }

    void sync(Path path) throws IOException {
        try {
            Inode inode = inodeOf(path);
            if (inode.isFolder) {
                Map<String, Inode> names = new HashMap<>();
                for (Path child : children(path)) {
                    names.put(child.getFileName().toString(), inodeOf(child));
                }
                inode.names = names;
            } else {
                inode.bytes = read(path);
            }
        } catch (NoSuchFileException | FileNotFoundException renamedMeanwhile) {
            if (Files.exists(path)) {
                sync(path);
            }
        }
    }

    /** Leaves the folder with only what was synced. */
    void dropUnsynced() throws IOException {
        Inode top = inodeOf(root);
        Folders.delete(root);
        restore(root, top);
    }

    /** Leaves every name as it is, as a journal would, and every unsynced change short of its last sector. */
    void tearUnsynced() throws IOException {
        for (Path path : walk(root)) {
            if (Files.isRegularFile(path)) {
                Files.write(path, torn(inodeOf(path).bytes, read(path)));
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Inode inode : inodes.values()) {
            inode.handle.close();
        }
    }

    private static byte[] torn(byte[] synced, byte[] written) {
        byte[] old = Arrays.copyOf(synced, written.length);
        int last = written.length - 1;
        while (last >= 0 && old[last] == written[last]) {
            last--;
        }
        int keptBytes = Math.max(0, last) / SECTOR_BYTES * SECTOR_BYTES;
        System.arraycopy(written, 0, old, 0, keptBytes);
        return old;
    }

    private static void restore(Path path, Inode inode) throws IOException {
        if (inode.isFolder) {
            Files.createDirectory(path);
            for (Map.Entry<String, Inode> child : inode.names.entrySet()) {
                restore(path.resolve(child.getKey()), child.getValue());
            }
        } else {
            Files.write(path, inode.bytes);
        }
    }

    private Inode inodeOf(Path path) throws IOException {
        BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
        if (!inodes.containsKey(file.fileKey())) {
            inodes.put(file.fileKey(), new Inode(path, file.isDirectory()));
        }
        return inodes.get(file.fileKey());
    }

    /** The thread may have been interrupted, which would close a channel. */
    private static byte[] read(Path file) throws IOException {
        try (FileInputStream in = new FileInputStream(file.toFile())) {
            return in.readAllBytes();
        }
    }

    private static List<Path> children(Path path) {
        File[] files = path.toFile().listFiles();
        return files == null
                ? List.of()
                : Arrays.stream(files).map(File::toPath).toList();
    }
}
