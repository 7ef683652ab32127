package idem.cluster.node;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.transport.BadSetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells another build's data folder from a damaged one. Stored records carry no versions, so nothing else could.
 *
 * <p>The format's number is in the names of two empty files, {@code format-N} and {@code format-N.mirror}, where no
 * torn write or flipped bit reaches it. A folder is in the highest format that it names, and a build refuses one that names a
 * format above its own.
 */
public final class FolderFormat {
    /** Goes up with any change to what a folder stores. */
    static final int CURRENT = 4;

    /** Of a folder from before formats had numbers. */
    static final int UNNUMBERED = 0;

    private static final Pattern MARK = Pattern.compile("format-(\\d{1,9})(?:\\.mirror)?");

    private static final Logger LOG = LoggerFactory.getLogger(FolderFormat.class);

    private FolderFormat() {}

    /** Fails unless this build may run a node on a folder, which need not exist. It changes nothing. */
    public static void require(Path root) throws IOException {
        int format = of(root);
        if (!isKnown(format)) {
            throw refusal(root, format);
        }
    }

    static boolean isKnown(int format) {
        return format == CURRENT;
    }

    /** A folder that no node has used is in the current format. */
    static int of(Path root) throws IOException {
        return of(root, DataFolder::hasBeenUsed);
    }

    static int of(Path root, Predicate<Path> hasBeenUsed) throws IOException {
        if (!Files.isDirectory(root)) {
            return CURRENT;
        }
        // A folder is marked before it is used, so in this order one that is just being made does not look unmarked.
        boolean used = hasBeenUsed.test(root);
        List<String> names;
        try (Stream<Path> files = Files.list(root)) {
            names = files.map(file -> file.toFile().getName()).toList();
        }
        List<Integer> marks = names.stream()
                .map(MARK::matcher)
                .filter(Matcher::matches)
                .map(mark -> Integer.parseInt(mark.group(1)))
                .toList();
        if (marks.isEmpty()) {
            return used ? UNNUMBERED : CURRENT;
        }
        return Collections.max(marks);
    }

    /** Must come before anything else is stored. */
    static void mark(Path root) throws IOException {
        for (Path mark : marksIn(root, CURRENT)) {
            if (Files.notExists(mark)) {
                Files.createFile(mark);
            }
        }
        SealedFile.sync(root);
    }

    /** Puts back a mark that has gone, if the disk allows. */
    static void mend(Path root) {
        try {
            if (!marksIn(root, CURRENT).stream().allMatch(Files::exists)) {
                mark(root);
            }
        } catch (IOException e) {
            LOG.warn("{} is left with one mark of its format: {}", root, e.toString());
        }
    }

    static IOException refusal(Path root, int format) {
        return new BadSetupException(root + " was written by another build of Idem, in "
                + (format == UNNUMBERED ? "a format that has no number" : "format " + format)
                + ", and this one uses format " + CURRENT + "; nothing in it was changed, so use that build to fetch"
                + " its results, and start a new cluster in other folders");
    }

    private static List<Path> marksIn(Path root, int format) {
        return List.of(root.resolve("format-" + format), root.resolve("format-" + format + ".mirror"));
    }
}
