package idem.cluster.control;

import idem.cluster.net.ClusterConfig;
import idem.cluster.net.DistinctLog;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Seat;
import java.io.File;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seat on disk, and its server while it has one. */
final class SeatFolder {
    /** A seat that failed to load may only have been short of memory or space, so it is tried again. */
    private static final Duration RELOAD_GAP = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(SeatFolder.class);

    private final Seat seat;
    private final Path folder;
    private final ClusterConfig config;
    private final Reserve reserve;
    private final Calls calls;
    private final Runnable onChange;
    private final DistinctLog log = new DistinctLog();

    private volatile @Nullable Voter voter;
    private volatile boolean unreadable;
    private volatile boolean lockedOut;
    private volatile boolean retired;
    private @Nullable Reopening reopening;
    private @Nullable Promises promised;
    private long failedAtNs;
    private boolean closed;

    SeatFolder(Seat seat, Path folder, ClusterConfig config, Reserve reserve, Calls calls, Runnable onChange) {
        this.seat = seat;
        this.folder = folder;
        this.config = config;
        this.reserve = reserve;
        this.calls = calls;
        this.onChange = onChange;
    }

    static void create(Path folder) throws IOException {
        Files.createDirectories(folder);
        SealedFile.sync(folder.resolve(".."));
        SealedFile.sync(folder.resolve("../.."));
    }

    String id() {
        return seat.id();
    }

    Optional<Voter> voter() {
        return Optional.ofNullable(voter);
    }

    boolean isUnreadable() {
        return unreadable;
    }

    /** Says whether a server that failed half way through starting or stopping has kept the folder's lock. */
    boolean isLockedOut() {
        return lockedOut;
    }

    boolean isRetired() {
        return retired;
    }

    void retire() {
        retired = true;
    }

    boolean isBlank() {
        return contents(folder).size() <= 1;
    }

    /** Starts a seat that has never promised anything, and so needs no fence. Only a new group's has {@code first} seats. */
    synchronized void openNew(List<Seat> first) throws IOException {
        reserve.drawIfShort();
        create(folder);
        start(Fence.open(), first);
    }

    /** Loads the seat if need be, and surveys its peers unless it is current. */
    void reopen() {
        Reopening next = load();
        if (next != null && voter().filter(open -> !open.report().current()).isPresent()) {
            next.attempt();
        }
    }

    /** A server that has stopped may have more in memory than on its disk, so it is loaded again before it is of use. */
    synchronized void closeIfStopped() {
        if (voter().filter(open -> !open.isAlive()).isPresent()) {
            voter().flatMap(Voter::diskFailure)
                    .ifPresent(cause -> log.report(seat.address() + ": seat " + id()
                            + " closes, since its disk can't be written; check that it has space: " + cause));
            stop();
        }
    }

    synchronized void close() {
        closed = true;
        stop();
    }

    void delete() {
        contents(folder).reversed().forEach(path -> path.toFile().delete());
    }

    private synchronized @Nullable Reopening load() {
        if (voter == null && !closed && (!unreadable || System.nanoTime() - failedAtNs > RELOAD_GAP.toNanos())) {
            try {
                reserve.drawIfShort();
                Voter loaded = start(Fence.closed(), foundingSeats());
                if (loaded.seating().all().equals(List.of(seat))) {
                    // A group of one has no peer to ask, and Ratis does not wait to elect it.
                    loaded.fence().lowerTo(Fence.NONE);
                }
                if (promised != null && promised.areKeptBy(loaded.report())) {
                    loaded.fence().inherit(promised.fence());
                }
                reopening = new Reopening(loaded, calls);
                unreadable = false;
            } catch (IOException | RuntimeException e) {
                if (!unreadable) {
                    LOG.warn(
                            "{}: seat {} counts as lost until it can be opened: {}",
                            seat.address(),
                            id(),
                            e.toString());
                }
                unreadable = true;
                lockedOut = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(OverlappingFileLockException.class::isInstance);
                failedAtNs = System.nanoTime();
            }
        }
        return reopening;
    }

    /** Once the log has been trimmed, the first configuration must not stand in for a later one that was lost. */
    private List<Seat> foundingSeats() {
        boolean trimmed = contents(folder).stream()
                .anyMatch(path -> path.toFile().getName().startsWith("snapshot."));
        List<Seat> founders = Seat.founding(config);
        return founders.contains(seat) && !trimmed ? founders : List.of();
    }

    private Voter start(Fence fence, List<Seat> first) throws IOException {
        if (closed) {
            throw new IOException("the node is stopping");
        }

        Voter started = new Voter(seat, folder, first, config.founders().size(), fence, calls, onChange);
        voter = started;
        return started;
    }

    private void stop() {
        Voter open = voter;
        voter = null;
        reopening = null;
        if (open != null) {
            promised = null;
            try {
                open.close();
                promised = open.promises();
            } catch (IOException e) {
                LOG.warn("{}: seat {} did not close cleanly", seat.address(), id(), e);
            }
        }
    }

    /** Lists the folder and everything in it, parents first. A running server may rename files meanwhile. */
    static List<Path> contents(Path folder) {
        List<Path> paths = new ArrayList<>(List.of(folder));
        for (int i = 0; i < paths.size(); i++) {
            File[] children = paths.get(i).toFile().listFiles();
            if (children != null) {
                Arrays.stream(children).map(File::toPath).forEach(paths::add);
            }
        }
        return paths;
    }
}
