package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Seat;
import idem.cluster.time.Loop;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seat on disk, and its server while it has one. What changes it blocks on the disk. */
final class HeldSeat {
    /** A seat that failed to load may only have been short of memory or space, so it is tried again. */
    private static final Duration RELOAD_GAP = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(HeldSeat.class);

    private final Seat seat;
    private final SeatDisk disk;
    private final ClusterConfig config;
    private final Loop loop;
    private final Calls calls;
    private final Runnable onChange;
    private final DistinctLog log = new DistinctLog();

    private final Set<Seat> askers = Collections.synchronizedSet(new LinkedHashSet<>());

    private volatile @Nullable Replica voter;
    private volatile boolean unreadable;
    private volatile boolean lockedOut;
    private volatile boolean retired;
    private @Nullable Reopening reopening;
    private @Nullable Promises promised;
    private CompletableFuture<?> introduced = CompletableFuture.completedFuture(null);
    private long failedAtNs;
    private boolean closed;

    HeldSeat(Seat seat, SeatDisk disk, ClusterConfig config, Calls calls, Loop loop, Runnable onChange) {
        this.seat = seat;
        this.disk = disk;
        this.config = config;
        this.loop = loop;
        this.calls = calls;
        this.onChange = onChange;
    }

    String id() {
        return seat.id();
    }

    Optional<Replica> voter() {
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

    void askedBy(Seat peer) {
        askers.add(peer);
    }

    void retire() {
        retired = true;
    }

    /** Starts a seat that has never promised anything, and so needs no fence. Only a new group's has {@code first} seats. */
    synchronized void openNew(List<Seat> first) throws IOException {
        if (closed) {
            throw new IOException("the node is stopping");
        }
        voter = disk.create(seat, first, Fence.open(loop::nanoTime), onChange);
    }

    /** Loads the seat if need be, and surveys its peers unless it is current. */
    CompletableFuture<?> reopen() {
        Reopening next = load();
        voter().filter(open -> open.report().current()).ifPresent(this::makeKnown);
        return next != null && voter().filter(open -> !open.report().current()).isPresent()
                ? next.attempt(List.copyOf(askers))
                : CompletableFuture.completedFuture(null);
    }

    /** A server that has stopped may have more in memory than on its disk, so it is loaded again before it is of use. */
    synchronized void closeIfStopped() {
        if (voter().filter(open -> !open.isAlive()).isPresent()) {
            voter().flatMap(Replica::diskFailure)
                    .ifPresent(cause -> log.report(seat.address() + ": seat " + id()
                            + " closes, since its disk can't be written; check that it has space: " + cause));
            stop();
        }
    }

    synchronized void close() {
        closed = true;
        stop();
    }

    /** A seat that is current has nothing to ask, but one with an empty log may be waiting to hear whom to survey. */
    private void makeKnown(Replica current) {
        if (introduced.isDone() && current.leadingTerm() < 0) {
            introduced = Quorum.wouldElect(current, calls);
        }
    }

    private synchronized @Nullable Reopening load() {
        if (voter == null && !closed && (!unreadable || loop.nanoTime() - failedAtNs > RELOAD_GAP.toNanos())) {
            try {
                Replica loaded = disk.open(seat, foundingSeats(), Fence.closed(loop::nanoTime), onChange);
                voter = loaded;
                if (loaded.seating().all().equals(List.of(seat))) {
                    // A group of one has no peer to ask, and Ratis does not wait to elect it.
                    loaded.fence().lowerTo(Fence.NONE);
                }
                if (promised != null && promised.areKeptBy(loaded.report())) {
                    loaded.fence().inherit(promised.fence());
                }
                reopening = new Reopening(loaded, calls, loop);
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
                failedAtNs = loop.nanoTime();
            }
        }
        return reopening;
    }

    /** Once the log has been trimmed, the first configuration must not stand in for a later one that was lost. */
    private List<Seat> foundingSeats() {

        List<Seat> founders = Seat.founding(config);
        return founders.contains(seat) && !disk.isTrimmed(id()) ? founders : List.of();
    }

    private void stop() {
        Replica open = voter;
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
}
