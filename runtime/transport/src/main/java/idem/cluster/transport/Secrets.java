package idem.cluster.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;

/** Makes and keeps what only a cluster's owner may read, and draws what must differ from every other process's draw. */
public final class Secrets {
    private static final Set<PosixFilePermission> OWNERS = Set.copyOf(PosixFilePermissions.fromString("rwx------"));
    /** The mode of a folder such as {@code /tmp}. */
    private static final int STICKY = 01000;

    private Secrets() {}

    /** Returns 128 random bits, in hex. */
    public static String draw() {
        byte[] bits = new byte[16];
        new SecureRandom().nextBytes(bits);
        return HexFormat.of().formatHex(bits);
    }

    public static long drawLong() {
        return new SecureRandom().nextLong();
    }

    /** Makes a folder that only its owner can enter, or closes one that exists to all others. */
    public static Path createPrivateFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            create(folder.toAbsolutePath(), PosixFilePermissions.asFileAttribute(OWNERS));
            return folder;
        }
        Set<PosixFilePermission> modes = Files.getPosixFilePermissions(folder);
        if (modes.retainAll(OWNERS)) {
            if (((int) Files.getAttribute(folder, "unix:mode") & STICKY) != 0) {
                throw new BadSetupException(
                        folder + " is shared by this machine's users; name a folder of its own inside it");
            }
            try {
                Files.setPosixFilePermissions(folder, modes);
            } catch (FileSystemException e) {
                throw new BadSetupException(
                        "other users can enter " + folder + ", and that can't be changed (" + e.getReason()
                                + "); name a folder that belongs to this user",
                        e);
            }
        }
        return folder;
    }

    /** Writes a new file that is never, even briefly, readable by others or partly written. */
    static void write(Path file, String text) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        Files.deleteIfExists(draft);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(draft, text, StandardOpenOption.SYNC, StandardOpenOption.WRITE);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.resolveSibling("."));
    }

    /** Makes a folder and those above it. Each would vanish in a power cut, with all inside it, unless its name is synced. */
    private static void create(Path folder, FileAttribute<?>... attributes) throws IOException {
        Path parent = Objects.requireNonNull(folder.getParent());
        if (!Files.isDirectory(parent)) {
            create(parent);
        }
        Files.createDirectories(folder, attributes);
        if (Files.isReadable(parent)) {
            sync(parent);
        }
    }

    static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
