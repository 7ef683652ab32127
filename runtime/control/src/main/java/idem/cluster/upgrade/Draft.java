package idem.cluster.upgrade;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The files that are to replace an old folder's. They stay in memory until all of that folder has been read. */
final class Draft {
    private final Path root;
    private final Map<Path, byte[]> files = new LinkedHashMap<>();
    private final List<Path> folders = new ArrayList<>();
    private final List<String> damaged = new ArrayList<>();

    Draft(Path root) {
        this.root = root;
    }

    /** Takes a file under the name that it is to have in the data folder. */
    void put(Path file, byte[] content) {
        files.put(root.relativize(file), content);
    }

    void putFolder(Path folder) {
        folders.add(root.relativize(folder));
    }

    /** Puts a CRC-32C before the content. */
    void putSealed(Path file, byte[] content) {
        put(
                file,
                ByteBuffer.allocate(Integer.BYTES + content.length)
                        .putInt(checksum(content, 0, content.length))
                        .put(content)
                        .array());
    }

    void putMirrored(Path file, byte[] content) {
        copiesOf(file).forEach(copy -> putSealed(copy, content));
    }

    /** Converts a small record that is kept twice, and returns it, unless neither copy is there and sound. */
    Optional<Struct> convertMirrored(Path file, String type) throws IOException {
        Optional<Struct> record = readMirrored(file).map(bytes -> OldDecoder.decode(type, bytes));
        record.ifPresent(found -> putMirrored(file, Format4.encode(found)));
        return record;
    }

    /** Notes a file that was damaged before the import. What replaces it must show that too. */
    void noteDamaged(Path file) {
        damaged.add(file.toString());
    }

    List<String> damaged() {
        return damaged;
    }

    /** Writes everything in a new folder. */
    void writeTo(Path target) throws IOException {
        Files.createDirectories(target);
        for (Path folder : folders) {
            Files.createDirectories(target.resolve(folder));
        }
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            Path path = target.resolve(file.getKey());
            Files.createDirectories(path.resolveSibling(".").normalize());
            Files.write(path, file.getValue());
        }
    }

    static Optional<byte[]> readMirrored(Path file) throws IOException {
        IOException failure = null;
        for (Path copy : copiesOf(file)) {
            try {
                Optional<byte[]> content = readSealed(copy);
                if (content.isPresent()) {
                    return content;
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return Optional.empty();
    }

    /** Returns nothing for a file that is missing or damaged, but fails on an error, which may pass. */
    static Optional<byte[]> readSealed(Path file) throws IOException {
        try {
            byte[] bytes = Files.readAllBytes(file);
            int length = bytes.length - Integer.BYTES;
            return length > 0 && ByteBuffer.wrap(bytes).getInt() == checksum(bytes, Integer.BYTES, length)
                    ? Optional.of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length))
                    : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Lists a folder in order of name, or nothing if it is not there. */
    static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    static int checksum(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }

    private static List<Path> copiesOf(Path file) {
        return List.of(file, file.resolveSibling(file.getFileName() + ".mirror"));
    }
}
