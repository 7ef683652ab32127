package idem.cluster.transport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.stream.Stream;

/** Tells a folder from a copy of it. The folder itself keeps either its real path or, if it is moved, its inode. */
public final class FolderStamp {
    private static final int DIGITS = 16;

    private FolderStamp() {}

    /** Returns a word that can be kept inside the folder. */
    public static String of(Path folder) throws IOException {
        return String.join("-", marksOf(folder).toList());
    }

    /** Tells whether some text has the stamp of this folder in it. */
    public static boolean isIn(String text, Path folder) throws IOException {
        return marksOf(folder).anyMatch(text::contains);
    }

    private static Stream<String> marksOf(Path folder) throws IOException {
        Object inode = Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
        return Stream.concat(Stream.of(folder.toRealPath().toUri()), Stream.ofNullable(inode))
                .map(mark -> Sha256.of(mark.toString().getBytes(StandardCharsets.UTF_8))
                        .substring(0, DIGITS));
    }
}
