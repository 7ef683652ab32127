package idem.cluster.transport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The serials of the certificates that a process knows to be revoked. The set only grows, so any two merge, and it needs no
 * leader. A node sends its own on each connection as that opens, and again whenever it has grown. It is thread-safe.
 *
 * <p>In a message, and in the file {@code revoked} of a cluster's folder or a data folder, each serial is a line of ASCII.
 */
public final class Revocations {
    private static final String FILE = "revoked";

    private final Set<String> serials = new ConcurrentSkipListSet<>();
    private volatile Runnable onGrowth = () -> {};
    private @Nullable Path clusterFolder;
    private @Nullable Path spareFolder;
    private @Nullable Path dataFolder;

    /** Reads what the processes that use a folder have noted there. */
    public static Set<String> notedIn(Path folder) throws IOException {
        try {
            return decode(Files.readAllBytes(folder.resolve(FILE)));
        } catch (NoSuchFileException _) {
            return Set.of();
        }
    }

    static void copy(Path from, Path to) throws IOException {
        note(notedIn(from), to);
    }

    /** A torn or damaged line costs only itself, and any other node makes up for that. */
    static Set<String> decode(byte[] lines) {
        return Principal.SERIAL
                .matcher(new String(lines, StandardCharsets.US_ASCII))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }

    void onGrowth(Runnable listener) {
        onGrowth = listener;
    }

    /** Reads a cluster's folder, and from now on writes there too, or else to the {@code spare} one. It must come before any connection. */
    synchronized void useClusterFolder(Path folder, @Nullable Path spare) throws IOException {
        clusterFolder = folder;
        spareFolder = spare;
        serials.addAll(notedIn(folder));
        if (spare != null && Files.isDirectory(spare)) {
            serials.addAll(notedIn(spare));
        }
    }

    /** Reads a node's data folder, and from now on writes there too. */
    public synchronized void useDataFolder(Path folder) throws IOException {
        dataFolder = folder;
        add(notedIn(folder));
    }

    /** Ends the connections of these certificates, tells the peers, and soon {@link #save}s. It never blocks. */
    public void add(Collection<String> more) {
        if (serials.addAll(more)) {
            onGrowth.run();
        }
    }

    /** Syncs the set to the data folder. It blocks on the disk. */
    public synchronized void save() throws IOException {
        if (serials.isEmpty()) {
            return;
        }
        try {
            if (clusterFolder != null) {
                note(serials, clusterFolder);
            }
        } catch (IOException _) {
            saveToSpareFolder();
        }
        if (dataFolder != null) {
            note(serials, dataFolder);
        }
    }

    private void saveToSpareFolder() {
        try {
            if (spareFolder != null) {
                Secrets.createPrivateFolder(spareFolder);
                note(serials, spareFolder);
            }
        } catch (IOException _) {
            // The home may be read-only too.
        }
    }

    /** Waits for a write that has begun, and makes no more. */
    synchronized void releaseFolders() {
        clusterFolder = null;
        dataFolder = null;
    }

    public boolean cover(Principal holder) {
        return !holder.equals(Principal.OWNER) && serials.contains(holder.serial());
    }

    public Set<String> serials() {
        return Set.copyOf(serials);
    }

    int count() {
        return serials.size();
    }

    Frame toFrame() {
        return new Frame(Frame.Kind.MESSAGE, Service.REVOCATIONS, Label.NONE, encode(serials));
    }

    /** Appends, since several processes may share a cluster's folder. */
    private static void note(Set<String> all, Path folder) throws IOException {
        Set<String> noted = notedIn(folder);
        List<String> news =
                all.stream().filter(serial -> !noted.contains(serial)).toList();
        if (!news.isEmpty()) {
            Files.write(
                    folder.resolve(FILE),
                    encode(news),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    StandardOpenOption.SYNC);
            Secrets.sync(folder);
        }
    }

    /** The first line break ends a line that a crash has torn. */
    private static byte[] encode(Collection<String> some) {
        return ("\n" + String.join("\n", some) + "\n").getBytes(StandardCharsets.US_ASCII);
    }
}
