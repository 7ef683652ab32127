package idem.cluster.client;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.UserState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of a cluster that any of one user's clients has been answered from. It is thread-safe.
 *
 * <p>A position is the name of an empty file, so it can't be torn. A client deletes only the positions that it has shown to the leader, and only
 * after it has added the leader's. So processes need no lock, and if two of them meet different histories at once, both positions stay.
 *
 * <pre>
 * STATE/idem/CLUSTER/seen/RECOVERED_AT_MS-VERSION-NONCE
 * </pre>
 */
public final class ClientMemory {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\p{XDigit}{16})");

    private final @Nullable Path folder;
    private final Consumer<String> warn;

    /** The positions that could not be written. They still count for as long as this client lives. */
    private final Set<LedgerPosition> unwritten = new HashSet<>();

    private boolean hasWarned;

    ClientMemory(@Nullable Path folder, Consumer<String> warn) {
        this.folder = folder;
        this.warn = warn;
    }

    /** Returns the user's memory. If its folder can't be used, that fails no command, and {@code warn} is told once. */
    public static ClientMemory of(ClusterConfig config, Consumer<String> warn) {
        return new ClientMemory(
                UserState.folderFor(config).map(own -> own.resolve("seen")).orElse(null), warn);
    }

    /** Says whether any of this user's clients has had an answer from the cluster. */
    public boolean knowsCluster() {
        return !read().isEmpty();
    }

    /** Takes the state that this user's own recovery has left for the latest, whatever the leaders' clocks say of their order. */
    public void startOverAt(ClusterStatus recovered) {
        var latest = LedgerPosition.of(recovered.leaderHistory(), recovered.version());
        // Another client may have got further since.
        replace(
                read().stream()
                        .filter(old -> old.recoveredAtMs() != latest.recoveredAtMs())
                        .toList(),
                latest);
    }

    /** Must come before the leader is asked, so that a sound cluster is never behind what this returns. */
    public synchronized List<LedgerPosition> read() {
        return Stream.concat(unwritten.stream(), written().stream()).distinct().toList();
    }

    /** Syncs the position of a ledger that has reached those that were {@code shown} to it, and forgets those. */
    synchronized void replace(List<LedgerPosition> shown, LedgerPosition latest) {
        if (shown.equals(List.of(latest))) {
            return;
        }
        shown.forEach(unwritten::remove);
        unwritten.add(latest);
        if (folder == null) {
            warnOnce("this user has no home");
            return;
        }
        try {
            Secrets.createPrivateFolder(folder);
            Files.write(folder.resolve(nameOf(latest)), new byte[0], StandardOpenOption.CREATE);
            SealedFile.sync(folder);
            unwritten.remove(latest);
            for (LedgerPosition old : shown) {
                if (!old.equals(latest)) {
                    Files.deleteIfExists(folder.resolve(nameOf(old)));
                }
            }
        } catch (ClosedByInterruptException _) {
            // The command is giving this request up, and nothing is wrong with the folder.
        } catch (IOException e) {
            warnOnce(folder + " can't be written");
        }
    }

    /** Says why a leader that is behind is not believed, and what to do. */
    String objection() {
        return "the cluster is behind what this client has seen, as when its machines are restored from a backup"
                + " or were left out of a recovery; start every node, and run `idem cluster recover`"
                + (folder == null ? "" : " (the client remembers in " + folder + ")");
    }

    private List<LedgerPosition> written() {
        if (folder == null || !Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> NAME.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new LedgerPosition(
                            Long.parseLong(name.group(1)),
                            HexFormat.fromHexDigitsToLong(name.group(3)),
                            Long.parseLong(name.group(2))))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            warnOnce(folder + " can't be read");
            return List.of();
        }
    }

    private static String nameOf(LedgerPosition position) {
        return position.recoveredAtMs() + "-" + position.version() + "-"
                + HexFormat.of().toHexDigits(position.nonce());
    }

    private void warnOnce(String why) {
        if (!hasWarned) {
            hasWarned = true;
            warn.accept(why + ", so later commands may not notice if the cluster goes back to an older state;"
                    + " name a folder that lasts with XDG_STATE_HOME");
        }
    }
}
