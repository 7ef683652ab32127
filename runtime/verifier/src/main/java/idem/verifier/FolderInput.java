package idem.verifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import idem.verifier.input.DiskFile;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.UnreadableInputError;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The files under a folder. A program can read exactly those that are listed, so no name leads outside it. Names are
 * read as UTF-8, whatever the locale. A file that changes once it has been opened can no longer be read.
 */
public final class FolderInput implements RandomAccessInput {
    private final Map<String, Path> paths = new TreeMap<>();
    private final Map<String, FileContent> opened = new ConcurrentHashMap<>();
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
    public FileContent open(String file) {
        Path path = paths.get(file);
        if (path == null) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        return opened.computeIfAbsent(file, _ -> open(file, path));
    }

    private static FileContent open(String file, Path path) {
        try {
            long size = Files.size(path);
            // Files that the kernel makes up as they are read claim to be empty.
            return size == 0 ? FileContent.of(Files.readAllBytes(path)) : new DiskFile(file, path, size);
        } catch (IOException e) {
            throw new UnreadableInputError(file, "can't be read (" + e + ")");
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
