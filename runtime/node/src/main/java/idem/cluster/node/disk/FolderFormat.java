package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.store.DurableFiles;
import idem.cluster.transport.BadSetupException;
import idem.cluster.upgrade.Importer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells another build's data folder from a damaged one.
 *
 * <p>The format's number is in the names of two empty files, {@code format-N} and {@code format-N.mirror}, where no
 * torn write or flipped bit reaches it. A folder is in the highest format that it names, and a build refuses one that names a
 * format above its own. It imports one of an earlier format.
 */
public final class FolderFormat {
    /** Goes up with the first change after a release to what a folder stores. The {@link Importer} must then know the one before. */
    public static final int CURRENT = 15;

    /** Of a folder from before formats had numbers. */
    static final int UNNUMBERED = 0;

    private static final Pattern MARK = Pattern.compile("format-(\\d{1,9})(?:\\.mirror)?");

    private static final Logger LOG = LoggerFactory.getLogger(FolderFormat.class);

    private FolderFormat() {}

    /** Fails unless this build may run a node on a folder, which need not exist. It changes nothing. */
    public static void require(Path root) throws IOException {
        int format = of(root);
        if (format > CURRENT) {
            throw new BadSetupException(root + " was written by another build of Idem, in format " + format
                    + ", and this one knows formats up to " + CURRENT
                    + "; nothing in it was changed, so use the later build");
        }
        if (format >= Importer.TAGGED && !marksBelow(format, root).isEmpty() && !Importer.isUnfinished(root)) {
            throw new BadSetupException(
                    root + " has files of format " + format + " and of an earlier one, as when a backup is"
                            + " copied over a newer folder; nothing in it was changed, so restore the backup into an empty folder");
        }
    }

    /**
     * Brings a locked folder into the current format, or finishes doing so, and says whether there was need to.
     *
     * @param cluster the hash of the id of the node's cluster
     */
    static boolean upgrade(Path root, int cluster) throws IOException {
        int format = of(root);
        if (format < Importer.TAGGED) {
            Importer old = Importer.read(root);
            if (old.cluster().orElse(cluster) != cluster) {
                throw DataFolder.ofAnotherCluster(root);
            }
            if (!old.failures().isEmpty()) {
                throw new BadSetupException(
                        root + " was written by another build of Idem, in format " + format + ", and can't be"
                                + " imported, since this build can't read " + String.join(", ", old.failures())
                                + "; nothing in it was changed, so check the disk and start the node again, or start it on an empty folder");
            }
            old.damaged().forEach(file -> LOG.warn("{} is damaged; what is left of it is imported", file));
            old.prepare();
        } else if (format < CURRENT && !Importer.isUnfinished(root)) {
            DataFolder.requireCluster(root, cluster);
            Importer.prepareOnlyMarks(root);
        }
        boolean importing = Importer.isUnfinished(root);
        if (importing) {
            mark(root);
            Importer.finish(root, marksBelow(CURRENT, root));
            LOG.info(
                    "{} has been imported into format {}; any old records in {} may be deleted",
                    root,
                    CURRENT,
                    root.resolve(Importer.REPLACED));
        }
        return importing;
    }

    /** A folder that no node has used is in the current format. */
    static int of(Path root) throws IOException {
        return of(root, FolderFormat::isMoreThanARemnant);
    }

    /** A node whose folder vanishes under it may make a replica and an index again, but neither an identity without marks nor a blob. */
    private static boolean isMoreThanARemnant(Path root) {
        return MirroredFile.exists(root.resolve("identity")) || (DataFolder.hasBeenUsed(root) && mayHaveBlobs(root));
    }

    private static boolean mayHaveBlobs(Path root) {
        try {
            return !new DurableFiles(DataFolder.blobsIn(root)).hashes().isEmpty();
        } catch (IOException unreadable) {
            return true;
        }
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

    private static List<Path> marksBelow(int limit, Path root) {
        return IntStream.range(UNNUMBERED + 1, limit)
                .boxed()
                .flatMap(format -> marksIn(root, format).stream())
                .filter(Files::exists)
                .toList();
    }

    private static List<Path> marksIn(Path root, int format) {
        return List.of(root.resolve("format-" + format), root.resolve("format-" + format + ".mirror"));
    }
}
