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
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
 * CLUSTER_FOLDER/seen-CLUSTER-RECOVERED_AT_MS-VERSION-NONCE    for other users of that folder, and jobs whose homes don't last
 * </pre>
 */
public final class ClientMemory {
    private static final int PREFIX_DIGITS = 12;
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\p{XDigit}{16})");

    /** Names each file with a prefix. A cluster's folder may have served an earlier cluster. */
    record Shelf(Path folder, String prefix) {
        List<LedgerPosition> list() throws IOException {
            if (!Files.isDirectory(folder)) {
                return List.of();
            }
            try (Stream<Path> files = Files.list(folder)) {
                return files.map(file -> file.getFileName().toString())
                        .filter(name -> name.startsWith(prefix))
                        .map(name -> NAME.matcher(name.substring(prefix.length())))
                        .filter(Matcher::matches)
                        .map(name -> new LedgerPosition(
                                Long.parseLong(name.group(1)),
                                HexFormat.fromHexDigitsToLong(name.group(3)),
                                Long.parseLong(name.group(2))))
                        .toList();
            } catch (UncheckedIOException e) {
                throw new IOException(e);
            }
        }

        void replace(List<LedgerPosition> shown, LedgerPosition latest) throws IOException {
            Files.write(fileOf(latest), new byte[0], StandardOpenOption.CREATE);
            SealedFile.sync(folder);
            for (LedgerPosition old : shown) {
                if (!old.equals(latest)) {
                    Files.deleteIfExists(fileOf(old));
                }
            }
        }

        private Path fileOf(LedgerPosition position) {
            return folder.resolve(prefix + position.recoveredAtMs() + "-" + position.version() + "-"
                    + HexFormat.of().toHexDigits(position.nonce()));
        }
    }

    private final @Nullable Shelf own;
    private final @Nullable Shelf shared;
    private final Consumer<String> warn;

    /** The positions that could not be written. They still count for as long as this client lives. */
    private final Set<LedgerPosition> unwritten = new HashSet<>();

    private boolean hasWarned;

    ClientMemory(@Nullable Path folder, Consumer<String> warn) {
        this(folder, null, warn);
    }

    private ClientMemory(@Nullable Path folder, @Nullable Shelf shared, Consumer<String> warn) {
        this.own = folder == null ? null : new Shelf(folder, "");
        this.shared = shared;
        this.warn = warn;
    }

    /** Returns the user's memory. If its folder can't be used, that fails no command, and {@code warn} is told once. */
    public static ClientMemory of(ClusterConfig config, Path clusterFolder, Consumer<String> warn) {
        return new ClientMemory(
                UserState.folderFor(config).map(own -> own.resolve("seen")).orElse(null),
                new Shelf(clusterFolder, "seen-" + UserState.nameOf(config).substring(0, PREFIX_DIGITS) + "-"),
                warn);
    }

    /** Says whether any client of this user or folder has had an answer from the cluster. */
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
        return Stream.of(unwritten, written(), writtenByAnyone())
                .flatMap(Collection::stream)
                .distinct()
                .toList();
    }

    /** Syncs the position of a ledger that has reached those that were {@code shown} to it, and forgets those. */
    synchronized void replace(List<LedgerPosition> shown, LedgerPosition latest) {
        // The position may be another user's, in a folder that is about to go back with the cluster.
        if (shown.equals(List.of(latest))
                && (unwritten.contains(latest) || written().contains(latest))) {
            return;
        }
        shown.forEach(unwritten::remove);
        unwritten.add(latest);
        share(shown, latest);
        if (own == null) {
            warnOnce("this user has no home");
            return;
        }
        try {
            Secrets.createPrivateFolder(own.folder());
            own.replace(shown, latest);
            unwritten.remove(latest);
        } catch (ClosedByInterruptException _) {
            // The command is giving this request up, and nothing is wrong with the folder.
        } catch (IOException e) {
            warnOnce(own.folder() + " can't be written");
        }
    }

    /** Says why a leader that is behind is not believed, and what to do. */
    String objection() {
        String places = Stream.of(own, shared)
                .filter(Objects::nonNull)
                .map(shelf -> shelf.folder().resolve(shelf.prefix() + "*").toString())
                .collect(Collectors.joining(" and "));
        return "the cluster is behind what this client has seen, as when its machines are restored from a backup"
                + " or were left out of a recovery; start every node, and run `idem cluster recover`"
                + (places.isEmpty() ? "" : " (the client remembers in " + places + ")");
    }

    private void share(List<LedgerPosition> shown, LedgerPosition latest) {
        try {
            if (shared != null) {
                shared.replace(shown, latest);
            }
        } catch (IOException _) {
            // A cluster's folder is often read-only.
        }
    }

    private List<LedgerPosition> written() {
        try {
            return own == null ? List.of() : own.list();
        } catch (IOException e) {
            warnOnce(Objects.requireNonNull(own).folder() + " can't be read");
            return List.of();
        }
    }

    private List<LedgerPosition> writtenByAnyone() {
        try {
            return shared == null ? List.of() : shared.list();
        } catch (IOException _) {
            return List.of();
        }
    }

    private void warnOnce(String why) {
        if (!hasWarned) {
            hasWarned = true;
            warn.accept(why + ", so later commands may not notice if the cluster goes back to an older state;"
                    + " name a folder that lasts with XDG_STATE_HOME");
        }
    }
}
