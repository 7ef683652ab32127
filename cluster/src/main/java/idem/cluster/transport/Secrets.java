package idem.cluster.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes and keeps what only a cluster's owner may read, and draws what must differ from every other process's draw. */
public final class Secrets {
    private Secrets() {}

    /** Returns 128 random bits, in hex. */
    public static String draw() {
        byte[] bits = new byte[16];
        new SecureRandom().nextBytes(bits);
        return HexFormat.of().formatHex(bits);
    }

    static long drawLong() {
        return new SecureRandom().nextLong();
    }

    /** Writes a new file that is never, even briefly, readable by others. */
    static void write(Path file, String text) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.SYNC, StandardOpenOption.WRITE);
    }
}
