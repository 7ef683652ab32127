package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small record that outlives a torn write or a flipped bit. It is kept twice, as {@code NAME} and {@code NAME.mirror},
 * each in the format of a {@link SealedFile}. They are written over one after the other, so one is always whole, and a
 * change needs no free space.
 */
public final class MirroredFile {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);

    private MirroredFile() {}

    /** If this fails, the record is the old one or the new. */
    public static void write(Path file, byte[] content) throws IOException {
        Path mirror = mirrorOf(file);
        boolean named = Files.exists(file) && Files.exists(mirror);
        // The only sound copy must be the last to be put at risk.
        for (Path copy : readCopy(mirror).isPresent() ? List.of(file, mirror) : List.of(mirror, file)) {
            overwrite(copy, content);
        }
        if (!named) {
            SealedFile.sync(file.resolveSibling("."));
        }
    }

    /** Returns nothing if neither copy can be read. It changes no file. */
    public static Optional<byte[]> read(Path file) {
        return readCopy(file).or(() -> readCopy(mirrorOf(file)));
    }

    /** Reads as {@link #read} does, and mends a copy that is damaged or behind, if the disk allows. */
    public static Optional<byte[]> readAndMend(Path file) {
        Optional<byte[]> record = read(file);
        record.ifPresent(content -> List.of(file, mirrorOf(file)).forEach(copy -> mend(copy, content)));
        return record;
    }

    /** Reads as {@link #readAndMend} does, but fails rather than take an error in reading for the loss of the record. */
    public static Optional<byte[]> readUnlessLost(Path file) throws IOException {
        Optional<byte[]> record = readAndMend(file);
        if (record.isEmpty()) {
            for (Path copy : List.of(file, mirrorOf(file))) {
                try {
                    if (!Files.notExists(copy) && SealedFile.isSound(copy) && SealedFile.read(copy).length > 0) {
                        return Optional.of(SealedFile.read(copy));
                    }
                } catch (IOException e) {
                    throw new IOException(
                            copy + " can't be read (" + e.getMessage() + "); check the disk, and start the node again",
                            e);
                }
            }
        }
        return record;
    }

    /** Renames the copies that there are, durably. They keep their blocks. */
    public static void move(Path from, Path to) throws IOException {
        if (Files.exists(from)) {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        }
        if (Files.exists(mirrorOf(from))) {
            Files.move(mirrorOf(from), mirrorOf(to), StandardCopyOption.ATOMIC_MOVE);
        }
        SealedFile.sync(to.resolveSibling("."));
    }

    public static void delete(Path file) throws IOException {
        Files.deleteIfExists(file);
        Files.deleteIfExists(mirrorOf(file));
        SealedFile.sync(file.resolveSibling("."));
    }

    /** Says whether the record may ever have been written. */
    public static boolean exists(Path file) {
        return Files.exists(file) || Files.exists(mirrorOf(file));
    }

    private static void mend(Path copy, byte[] content) {
        if (readCopy(copy).filter(held -> Arrays.equals(held, content)).isEmpty()) {
            try {
                overwrite(copy, content);
                SealedFile.sync(copy.resolveSibling("."));
                LOG.info("mended {} from its other copy", copy);
            } catch (IOException e) {
                LOG.warn("{} is damaged and can't be mended, so its other copy is used: {}", copy, e.toString());
            }
        }
    }

    private static void overwrite(Path copy, byte[] content) throws IOException {
        byte[] sealed = SealedFile.seal(content);
        try (RandomAccessFile out = new RandomAccessFile(copy.toFile(), "rw")) {
            out.write(sealed);
            if (out.length() > sealed.length) {
                out.setLength(sealed.length);
            }
            out.getFD().sync();
        }
    }

    private static Optional<byte[]> readCopy(Path copy) {
        try {
            // Four zeros are the seal of no content, and also what a file system may leave of a torn write.
            return Optional.of(SealedFile.read(copy)).filter(content -> content.length > 0);
        } catch (IOException missingOrDamaged) {
            return Optional.empty();
        }
    }

    private static Path mirrorOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".mirror");
    }
}
