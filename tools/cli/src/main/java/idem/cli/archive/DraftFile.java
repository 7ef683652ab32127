package idem.cli.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import idem.verifier.input.FileContent;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file that gets its name only once it is whole and synced, wherever the process ends. Until then it has one that begins with a dot.
 * The name outlives a power cut once {@link #syncFolder} has returned.
 */
public final class DraftFile implements AutoCloseable {
    private static final String PREFIX = ".idem-";
    private static final String SUFFIX = ".part";

    /** The JDK copies all of a write outside the heap, and keeps that memory. */
    private static final int PIECE_BYTES = 1 << 20;

    private static final int MOST_UNWRITTEN_BYTES = 4 << 10;

    /** The drafts that this process has locked. It must not open one again, since closing any descriptor of a file drops the lock. */
    private static final Set<Path> RESUMED = ConcurrentHashMap.newKeySet();

    /** The drafts to delete if the process exits. The JDK's own list would keep every path for as long as the process lives. */
    private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> OPEN.stream().map(Path::toFile).forEach(File::delete)));
    }

    private final Path path;
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private FileChannel channel;
    private boolean outlivesClose;

    private DraftFile(Path path, FileChannel channel, boolean outlivesClose) {
        this.path = path;
        this.channel = channel;
        this.outlivesClose = outlivesClose;
    }

    /** Begins a draft that goes when it is closed, or when the process exits. */
    public static DraftFile in(Path folder) throws IOException {
        Path path = folder.resolve(PREFIX + UUID.randomUUID() + SUFFIX);
        var draft = new DraftFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE), false);
        OPEN.add(path);
        return draft;
    }

    /**
     * Opens a draft that stays until it has been given its name, with whatever an earlier process wrote under the same key. If another
     * command is writing that one, this begins a draft as {@link #in} does, and does not wait for a process that may be stopped.
     */
    public static DraftFile resumable(Path folder, String key) throws IOException {
        Path path = folder.toRealPath().resolve(PREFIX + key + SUFFIX);
        if (!RESUMED.add(path)) {
            return in(folder);
        }
        try {
            FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
            // The other command may have ended between the two steps, and made this file its result.
            if (channel.tryLock() != null && Files.exists(path, NOFOLLOW_LINKS)) {
                return new DraftFile(path, channel, true);
            }
            channel.close();
        } catch (IOException | RuntimeException e) {
            RESUMED.remove(path);
            throw e;
        }
        RESUMED.remove(path);
        return in(folder);
    }

    /** Gives a file new content, whole or not at all. */
    public static void replace(Path file, byte[] content) throws IOException {
        replace(file, FileContent.of(content));
    }

    /** Does the same for content of any size. */
    public static void replace(Path file, FileContent content) throws IOException {
        Path folder = file.resolveSibling(".");
        try (var draft = in(folder)) {
            for (long done = 0; done < content.size(); done += PIECE_BYTES) {
                draft.write(content.read(done, (int) Math.min(PIECE_BYTES, content.size() - done)));
            }
            draft.sync();
            Files.move(draft.path, file, StandardCopyOption.ATOMIC_MOVE);
        }
        syncFolder(folder);
    }

    /** Says whether a file's name is that of a draft, such as a process that was killed may have left. */
    public static boolean isDraft(String name) {
        return name.startsWith(PREFIX) && name.endsWith(SUFFIX);
    }

    /** Syncs the names in a folder. One that may be written but not read can't be opened for that. */
    public static void syncFolder(Path folder) throws IOException {
        if (Files.isReadable(folder)) {
            try (FileChannel channel = FileChannel.open(folder)) {
                channel.force(true);
            }
        }
    }

    /** Reads the next bytes that an earlier process left, or as many as there are. */
    public byte[] read(int length) throws IOException {
        return Channels.newInputStream(channel).readNBytes(length);
    }

    /** Drops all that follows a position, and writes on from there. */
    public void keepOnly(long length) throws IOException {
        flush();
        channel.truncate(length).position(length);
    }

    public void write(byte[] content) throws IOException {
        if (content.length > MOST_UNWRITTEN_BYTES - unwritten.size()) {
            flush();
            writeThrough(content);
        } else {
            unwritten.writeBytes(content);
        }
    }

    /** Gives up its file descriptor until that is next needed. A resumable draft would lose its lock. */
    public void rest() throws IOException {
        channel.close();
    }

    /** Fails if the name is taken, also by one that this file system does not tell from it. */
    public void name(Path file) throws IOException {
        sync();
        outlivesClose = false;
        try {
            Files.createLink(file, path);
        } catch (FileAlreadyExistsException taken) {
            throw taken;
        } catch (FileSystemException | UnsupportedOperationException _) {
            // Some file systems have no links. A move also refuses a name that is taken, but not in one step.
            Files.move(path, file);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            if (outlivesClose) {
                flush();
            }
            if (!outlivesClose || Files.size(path) == 0) {
                Files.deleteIfExists(path);
                OPEN.remove(path);
            }
        } finally {
            try {
                channel.close();
            } finally {
                RESUMED.remove(path);
            }
        }
    }

    private void sync() throws IOException {
        flush();
        opened().force(true);
    }

    private void flush() throws IOException {
        writeThrough(unwritten.toByteArray());
        unwritten.reset();
    }

    private void writeThrough(byte[] content) throws IOException {
        for (int done = 0; done < content.length; ) {
            done += opened().write(ByteBuffer.wrap(content, done, Math.min(PIECE_BYTES, content.length - done)));
        }
    }

    private FileChannel opened() throws IOException {
        if (!channel.isOpen()) {
            channel = FileChannel.open(path, APPEND, NOFOLLOW_LINKS);
        }
        return channel;
    }
}
