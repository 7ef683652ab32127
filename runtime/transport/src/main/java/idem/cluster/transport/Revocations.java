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
 * leader. A node sends its own on each connection as that opens, and again whenever it has grown. A worker's is not believed, but makes
 * its receiver ask the leader. It is thread-safe.
 *
 * <p>In a message, and in the file {@code revoked} of a cluster's folder or a data folder, each serial is a line of ASCII. The file
 * {@code revoked-here} has those that were revoked with that folder. Only they may go from a client to a node, since a client may have
 * heard the others from a node that was itself revoked.
 */
public final class Revocations {
    private static final String FILE = "revoked";
    private static final String OWN_FILE = "revoked-here";

    private final Set<String> serials = new ConcurrentSkipListSet<>();
    private final Set<String> own = new ConcurrentSkipListSet<>();
    private volatile Runnable onGrowth = () -> {};
    private volatile Runnable onRumour = () -> {};
    private @Nullable Path clusterFolder;
    private @Nullable Path spareFolder;
    private @Nullable Path dataFolder;

    /** Reads what the processes that use a folder have noted there. */
    public static Set<String> notedIn(Path folder) throws IOException {
        return read(folder.resolve(FILE));
    }

    /** Passes on what the holder of a new certificate with this role may be told. */
    static void copy(Path from, Path to, Role role) throws IOException {
        note(read(from.resolve(role.includes(Role.WORKER) ? OWN_FILE : FILE)), to, FILE);
    }

    private static Set<String> read(Path file) throws IOException {
        try {
            return decode(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return Set.of();
        }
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

    /** Has a listener told whenever a worker names a serial that this process does not know to be revoked. It must not block. */
    public void onRumour(Runnable listener) {
        onRumour = listener;
    }

    /** Takes what the other end of a connection has sent. */
    void hear(Principal from, byte[] message) {
        Set<String> named = decode(message);
        if (from.mayLead()) {
            add(named);
        } else if (!serials.containsAll(named)) {
            onRumour.run();
        }
    }

    /** Reads a cluster's folder, and from now on writes there too, or else to the {@code spare} one. It must come before any connection. */
    synchronized void useClusterFolder(Path folder, @Nullable Path spare) throws IOException {
        clusterFolder = folder;
        spareFolder = spare;
        load(folder);
        if (spare != null && Files.isDirectory(spare)) {
            load(spare);
        }
    }

    private void load(Path folder) throws IOException {
        own.addAll(read(folder.resolve(OWN_FILE)));
        serials.addAll(notedIn(folder));
        serials.addAll(own);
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

    /** Takes note that this process has revoked a certificate. It blocks on the disk. */
    public void addOwn(String serial) {
        own.add(serial);
        add(List.of(serial));
        saveToClusterFolder();
    }

    /** Returns the serials that were revoked with this cluster's folder. */
    public Set<String> own() {
        return Set.copyOf(own);
    }

    /** Syncs the set to the data folder. It blocks on the disk. */
    public synchronized void save() throws IOException {
        if (serials.isEmpty()) {
            return;
        }
        saveToClusterFolder();
        if (dataFolder != null) {
            note(serials, dataFolder, FILE);
        }
    }

    private synchronized void saveToClusterFolder() {
        try {
            if (clusterFolder != null) {
                saveTo(clusterFolder);
            }
        } catch (IOException _) {
            saveToSpareFolder();
        }
    }

    private void saveTo(Path folder) throws IOException {
        note(own, folder, OWN_FILE);
        note(serials, folder, FILE);
    }

    private void saveToSpareFolder() {
        try {
            if (spareFolder != null) {
                Secrets.createPrivateFolder(spareFolder);
                saveTo(spareFolder);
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
    private static void note(Set<String> all, Path folder, String file) throws IOException {
        Set<String> noted = read(folder.resolve(file));
        List<String> news =
                all.stream().filter(serial -> !noted.contains(serial)).toList();
        if (!news.isEmpty()) {
            Files.write(
                    folder.resolve(file),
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
