package idem.cluster.control;

import idem.cluster.net.Address;
import idem.cluster.net.ClusterConfig;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.time.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The seats on one node's disk: usually none, often one, and two while a new one replaces the one that a restart closed.
 * A seat's folder is deleted only when a leader says that the group has let it go.
 */
public final class Seats implements AutoCloseable {
    /** How long a node looks for a leader before it concludes that its closed seats are needed. */
    private static final Duration LEADERLESS = Duration.ofSeconds(1);

    private static final Duration ROUND = Duration.ofMillis(40);
    /** The gap between voters' bids to succeed a dead leader, which keeps them from splitting the vote. */
    private static final Duration TURN = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(Seats.class);

    private final Path folder;
    private final Address address;
    private final ClusterConfig config;
    private final Reserve reserve;
    private final Calls calls;
    private final Runnable onChange;
    private final Map<String, SeatFolder> held = new ConcurrentHashMap<>();
    /** Calls into Ratis block. On a one-core node, virtual threads would queue them behind the store's work. */
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("seat").daemon().factory());

    private volatile long ledAtNs = System.nanoTime();
    private volatile boolean everLed;
    private volatile boolean closed;

    /** @param onChange called, on any thread, when a ledger changes or a seat comes to lead */
    public Seats(Path folder, ClusterConfig config, Address address, Calls calls, Runnable onChange)
            throws IOException {
        this.folder = Files.createDirectories(folder);
        this.address = address;
        this.config = config;
        this.reserve = new Reserve(folder);
        this.calls = calls;
        this.onChange = onChange;
        try (Stream<Path> paths = Files.list(folder)) {
            paths.map(path -> path.getFileName().toString())
                    .filter(Seat::isId)
                    .forEach(id -> held.put(id, seatFolder(id)));
        }
    }

    /** Gives a founder its empty seat, if it is one of the first voters. */
    public static void found(Path folder, ClusterConfig config, Address address) throws IOException {
        for (Seat seat : Seat.founding(config)) {
            if (seat.address().equals(address)) {
                SeatFolder.create(folder.resolve(seat.id()));
            }
        }
    }

    /** Frees the room that is held for the seats in a folder, which are never to open again. */
    public static void giveUpReserve(Path folder) {
        new Reserve(folder).giveUp();
    }

    public void start() {
        held.values().forEach(seat -> threads.execute(() -> tend(seat)));
    }

    public List<String> held() {
        return List.copyOf(held.keySet());
    }

    /** Lists the seats that would follow the leader of {@code term}. */
    public List<String> serving(long term) {
        return voters().filter(voter -> voter.fence().admitsLeader(term))
                .map(voter -> voter.seat().id())
                .toList();
    }

    public Optional<Voter> leading() {
        return voters().filter(voter -> voter.leadingTerm() >= 0).findAny();
    }

    /** Says which seat can't be opened until this process has ended. */
    public Optional<String> lostLock() {
        return held.values().stream()
                .filter(SeatFolder::isLockedOut)
                .map(seat -> "a server that failed has kept the lock of seat " + seat.id())
                .findAny();
    }

    /** Takes note that a leader is at work, and that it no longer needs some of this node's seats. */
    public void heardFromLeader(List<String> retired) {
        ledAtNs = System.nanoTime();
        everLed = true;
        retired.stream().map(held::get).filter(Objects::nonNull).forEach(SeatFolder::retire);
    }

    /** Takes note that no process listens at an address. If it led, the voters stand for election in turn. */
    public void died(Address peer) {
        voters().forEach(voter -> voter.followed()
                .filter(leader -> leader.address().equals(peer))
                .ifPresent(leader -> threads.execute(() -> succeed(voter, leader))));
    }

    public CompletableFuture<Reply> deliver(Request.Raft call) {
        return later(() -> {
            Voter voter = Optional.ofNullable(held.get(call.seat()))
                    .flatMap(SeatFolder::voter)
                    .orElseThrow(() -> new IOException("seat " + call.seat() + " is not open at " + address));
            return new Reply.Raft(voter.deliver(call));
        });
    }

    public CompletableFuture<Reply> survey(String id) {
        return later(() -> {
            SeatFolder seat = held.get(id);
            if (seat == null || seat.isUnreadable()) {
                return new Reply.Surveyed(null);
            }
            return new Reply.Surveyed(seat.voter()
                    .orElseThrow(() -> new IOException("seat " + id + " is not open yet"))
                    .report());
        });
    }

    public CompletableFuture<Reply> take(Seat offered) {
        return open(offered, List.of());
    }

    /** Begins a group of one. Only one node is ever asked to in an era, but it may be asked again. */
    public CompletableFuture<Reply> foundAlone() {
        Seat only = Seat.firstOfEra(address);
        return everLed ? CompletableFuture.completedFuture(new Reply.Done()) : open(only, List.of(only));
    }

    @Override
    public void close() {
        unlessClosed(() -> closed = true);
        held.values().forEach(SeatFolder::close);
        threads.shutdown();
    }

    private CompletableFuture<Reply> open(Seat fresh, List<Seat> first) {
        return later(() -> {
            SeatFolder seat = seatFolder(fresh.id());
            if (held.putIfAbsent(fresh.id(), seat) == null) {
                try {
                    seat.openNew(first);
                } finally {
                    threads.execute(() -> tend(seat));
                }
            }
            return new Reply.Done();
        });
    }

    /** Looks after one seat for as long as the node has it. */
    private void tend(SeatFolder seat) {
        boolean founding = seat.isBlank();
        Mandate mandate = new Mandate();
        while (!closed && !seat.isRetired()) {
            try {
                Thread.sleep(ROUND);
                seat.closeIfStopped();
                seat.voter().ifPresent(mandate::renewOrResign);
                if ((founding && !everLed) || System.nanoTime() - ledAtNs > LEADERLESS.toNanos()) {
                    seat.reopen();
                }
                unlessClosed(reserve::replenish);
            } catch (InterruptedException e) {
                return;
            } catch (RuntimeException | OutOfMemoryError e) {
                LOG.warn("{}: could not look after seat {}, and will try again", address, seat.id(), e);
            }
        }
        seat.close();
        unlessClosed(() -> forget(seat));
    }

    private void forget(SeatFolder retired) {
        retired.delete();
        held.remove(retired.id());
        if (held.isEmpty()) {
            reserve.giveUp();
        }
    }

    /** Once the node has closed, its folder may be another's. */
    private synchronized void unlessClosed(Runnable change) {
        if (!closed) {
            change.run();
        }
    }

    private void succeed(Voter voter, Leader dead) {
        int turn = voter.seating().seats().stream()
                .filter(seat -> !seat.address().equals(dead.address()))
                .toList()
                .indexOf(voter.seat());
        try {
            if (turn >= 0) {
                Thread.sleep(TURN.multipliedBy(turn));
                voter.succeed(dead);
            }
        } catch (IOException | IllegalStateException e) {
            // Ratis throws the latter if the seat was closed while it waited for its turn.
            LOG.debug("{} can't stand for election yet, and leaves it to the timeout", address, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Stream<Voter> voters() {
        return held.values().stream().flatMap(seat -> seat.voter().stream());
    }

    private SeatFolder seatFolder(String id) {
        return new SeatFolder(new Seat(id, address), folder.resolve(id), config, reserve, calls, onChange);
    }

    private CompletableFuture<Reply> later(Callable<Reply> work) {
        return Tasks.call(work, threads);
    }
}
