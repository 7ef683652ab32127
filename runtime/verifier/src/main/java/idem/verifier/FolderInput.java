package idem.verifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.Input;
import idem.api.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The files under a folder. A program can read exactly those that are listed, so no name leads outside it. Names are
 * read as UTF-8, whatever the locale.
 */
public final class FolderInput implements Input {
    /** Makes something of a file's content. */
    @FunctionalInterface
    public interface Reading<T> {
        T from(Path file) throws IOException;
    }

    private static final long MAX_FILE_BYTES = Integer.MAX_VALUE - 8;

    private final Map<String, Path> paths = new TreeMap<>();
    private final Set<Path> realFolders = new HashSet<>();
    private final List<String> files;

    /** Lists the folder now, or throws {@link InvalidInputException}. It follows links, and leaves nothing out. */
    public FolderInput(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new InvalidInputException(folder.toString(), "no such input folder");
        }
        try (Stream<Path> found = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : found.toList()) {
                if (Files.isRegularFile(path)) {
                    paths.put(nameOf(path, folder.relativize(path).getNameCount()), path);
                } else if (Files.isDirectory(path)) {
                    realFolders.add(path.toRealPath());
                } else {
                    throw new InvalidInputException(
                            path.toString(),
                            Files.isSymbolicLink(path)
                                    ? "is a link that leads to no file or folder; mend it, or remove it"
                                    : "is neither a file nor a folder; remove it");
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw new InvalidInputException(folder.toString(), "can't be listed (" + e.getMessage() + ")");
        }
        files = List.copyOf(paths.keySet());
    }

    /** Tells whether a new listing would take in what is written at {@code place}, which need not exist yet. */
    public boolean wouldList(Path place) throws IOException {
        Path folder = place.toAbsolutePath();
        while (folder != null && !Files.isDirectory(folder)) {
            folder = folder.getParent();
        }
        return folder != null && realFolders.contains(folder.toRealPath());
    }

    @Override
    public List<String> files() {
        return files;
    }

    @Override
    public byte[] bytes(String file) {
        return read(file, path -> {
            if (Files.size(path) > MAX_FILE_BYTES) {
                throw new InvalidInputException(file, "is larger than 2 GiB; split it");
            }
            return Files.readAllBytes(path);
        });
    }

    /** Reads a file in some other way than {@link #bytes} does, and fails as that would. */
    public <T> T read(String file, Reading<T> reading) {
        Path path = paths.get(file);
        if (path == null) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        try {
            return reading.from(path);
        } catch (IOException e) {
            // Not an InvalidInputException, which a program may catch: the disk's mood must not shape the graph.
            throw new UncheckedIOException(file + ": can't be read (" + e + ")", e);
        }
    }

    /** A path's text depends on the locale, but its URI spells out the very bytes. */
    private static String nameOf(Path path, int depth) {
        List<String> parts = List.of(path.toUri().toASCIIString().split("/", -1));
        String escaped = String.join("/", parts.subList(parts.size() - depth, parts.size()));
        byte[] bytes =
                URLDecoder.decode(escaped.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1);
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw new InvalidInputException(escaped, "has a name that is not UTF-8; rename it");
        }
    }
}
