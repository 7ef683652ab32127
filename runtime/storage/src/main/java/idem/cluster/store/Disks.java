package idem.cluster.store;

import idem.cluster.overlay.Grid;
import idem.cluster.time.ChangingKeys;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.wire.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's disks as one process sees them: how to ask them, and which have lately been slow to answer. */
final class Disks {

    static final RecordCodec<BlobRequest.Addressed> REQUESTS = RecordCodec.of(BlobRequest.Addressed.class);
    static final RecordCodec<BlobAnswer> ANSWERS = RecordCodec.of(BlobAnswer.class);
    /** For a request whose caller hedges instead of waiting. It only frees what a lost request holds. */
    static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

    private static final long SHUN_NS = TimeUnit.SECONDS.toNanos(5);

    /** The disks that hold one layer. */
    private static final int COPYSET = 3;

    /** Each of a node's copysets is another chance that a layer goes with the node, and that chance is larger among few disks. */
    private static final int DISKS_PER_COPYSET = 7;

    private record View(List<Disk> liveList, List<Disk> knownList, Set<Integer> live, Map<Integer, Disk> known) {}

    /** @param distance from the ring's start, which is negative for the disks that come after its turn */
    private record Rank(int unfitness, int favour, int distance) implements Comparable<Rank> {
        @Override
        public int compareTo(Rank other) {
            if (unfitness != other.unfitness) {
                return unfitness - other.unfitness;
            }
            return favour != other.favour ? favour - other.favour : Integer.compareUnsigned(distance, other.distance);
        }
    }

    private final Transport transport;
    private final DiskDirectory directory;
    private final FetchWindow window;
    private final Loop loop;
    private final Map<Integer, UploadWindow> uploadWindows = new HashMap<>();
    private final Map<Integer, Long> answeredNs = new ConcurrentHashMap<>();
    private final Map<Integer, Long> shunnedNs = new ConcurrentHashMap<>();
    private final AtomicLong piecesStored = new AtomicLong();
    private volatile View view = new View(List.of(), List.of(), Set.of(), Map.of());

    Disks(Transport transport, DiskDirectory directory, Loop loop) {
        this.loop = loop;
        window = new FetchWindow(loop::nanoTime);
        this.transport = transport;
        this.directory = directory;
    }

    DiskDirectory directory() {
        return directory;
    }

    ReplicationPolicy policy() {
        return directory.policy();
    }

    Loop loop() {
        return loop;
    }

    FetchWindow window() {
        return window;
    }

    /** In a small cluster, a connection is mostly full of the run's own bytes, and what waits is the next commit. */
    boolean pacesCheckpoints() {
        return transport.sharesWrites();
    }

    /** Only the loop may call it. */
    UploadWindow uploadWindow(Disk disk) {
        return uploadWindows.computeIfAbsent(
                disk.id(), _ -> new UploadWindow(loop, directory.coresOf(disk.id()) / copysetsOf(disk.id())));
    }

    /** Never fails: whatever goes wrong, the answer is {@link BlobAnswer.Silence}. */
    CompletableFuture<BlobAnswer> ask(Disk disk, BlobRequest request, Duration timeout) {
        return send(disk, request, timeout).thenApply(ANSWERS::decode).handle((answer, error) -> {
            if (error != null) {
                shun(disk);
                return new BlobAnswer.Silence();
            }
            answeredNs.put(disk.id(), loop.nanoTime());
            if (request instanceof BlobRequest.Write && answer instanceof BlobAnswer.Done) {
                piecesStored.incrementAndGet();
            }
            return answer;
        });
    }

    private CompletableFuture<byte[]> send(Disk disk, BlobRequest request, Duration timeout) {
        var addressed = new BlobRequest.Addressed(disk.id(), request);
        if (needsServer(disk, request)) {
            return transport.requestOfServer(
                    disk.address(), Service.BLOBS, request.getClass(), REQUESTS.encode(addressed), timeout);
        }
        RecordCodec.Parts body = REQUESTS.encodeInParts(addressed);
        return transport.request(disk.address(), Service.BLOBS, request.getClass(), body.head(), body.rest(), timeout);
    }

    /** Results are called saved, and copies are dropped, on the answers to the first two. So those don't depend on the directory, which gossip fills. */
    private boolean needsServer(Disk disk, BlobRequest request) {
        return switch (request) {
            case BlobRequest.Hold hold -> hold.readWithinMs() != Holders.ONLY_LOOK.toMillis();
            case BlobRequest.Confirm _ -> true;
            case BlobRequest.Survey _, BlobRequest.Collect _, BlobRequest.Trim _ -> !policy().isWorker(disk.id());
            default -> false;
        };
    }

    long piecesStored() {
        return piecesStored.get();
    }

    /** Puts a disk behind all others for a while, so that one paused node delays one operation and not each. */
    void shun(Disk disk) {
        shunnedNs.put(disk.id(), loop.nanoTime());
    }

    boolean isShunned(Disk disk) {
        Long sinceNs = shunnedNs.get(disk.id());
        return sinceNs != null && loop.nanoTime() - sinceNs < SHUN_NS;
    }

    /** Returns how long a disk has answered nothing at all, counting from {@code startNs} at the earliest. */
    long silentForNs(Disk disk, long startNs) {
        long nowNs = loop.nanoTime();
        return Math.min(nowNs - startNs, nowNs - answeredNs.getOrDefault(disk.id(), startNs));
    }

    @Nullable
    Disk find(int id) {
        return view().known.get(id);
    }

    boolean isLive(int id) {
        return view().live.contains(id);
    }

    boolean isOwn(Disk disk) {
        return disk.address().equals(transport.self().address());
    }

    /** Says whether a disk's node is slow, or is kept for a hub. */
    boolean isSpared(Disk disk) {
        return transport.grid().isDedicated(disk.address());
    }

    /** Returns the live disks in a ring that starts after {@code own}, with its neighbours in the grid first. */
    List<Disk> around(int own) {
        Disk disk = find(own);
        if (disk == null) {
            return ring(own, "", List.of());
        }
        Grid grid = transport.grid();
        return ring(own, disk.machine(), grid.isLarge() ? farthestFirst(grid.neighboursOf(disk.address())) : List.of());
    }

    /**
     * As {@link #around}, but each {@code turn} starts at the next of a few copysets. A node of many cores has large checkpoints, and
     * its run's requests to three holders would wait behind all of them.
     */
    List<Disk> forCheckpoint(int own, int turn) {
        List<Disk> ring = new ArrayList<>(around(own));
        String machine = Optional.ofNullable(find(own)).map(Disk::machine).orElse("");
        int fit = (int) ring.stream()
                .takeWhile(disk -> unfitness(disk, machine) == unfitness(ring.getFirst(), machine))
                .count();
        int copysets = Math.min(copysetsOf(own), fit / COPYSET);
        if (copysets > 1) {
            Collections.rotate(ring.subList(0, copysets * COPYSET), -COPYSET * Math.floorMod(turn, copysets));
        }
        return ring;
    }

    private int copysetsOf(int disk) {
        return transport.grid().isLarge()
                ? 1
                : Math.clamp(view().liveList.size() / DISKS_PER_COPYSET, 1, Math.max(1, directory.coresOf(disk)));
    }

    /**
     * Puts the far side of a node's row, and of its column, first. Nodes that joined one after another are close together
     * in the grid, and are the likeliest to be in one rack.
     */
    private static List<Address> farthestFirst(List<Address> rowThenColumn) {
        int half = Math.max(1, rowThenColumn.size() / 2);
        return IntStream.range(0, rowThenColumn.size())
                .boxed()
                .sorted(Comparator.comparingInt(i -> Math.abs(i % half - half / 2)))
                .map(rowThenColumn::get)
                .toList();
    }

    /** The shunned, the draining, one machine's, a large cluster's leader, and its other voters and the dedicated are less fit than others, in that order. */
    private int unfitness(Disk disk, String avoidedMachine) {
        return (isShunned(disk) ? 16 : 0)
                + (directory.isDraining(disk.id()) ? 8 : 0)
                + (disk.machine().equals(avoidedMachine) ? 4 : 0)
                + (directory.isBusyLeading(disk) ? 2 : 0)
                + (isSpared(disk) || directory.isSparedVoter(disk) ? 1 : 0);
    }

    /** Among disks that are equally fit, the favoured come first, in their order. */
    private List<Disk> ring(int origin, String avoidedMachine, List<Address> favoured) {
        Map<Address, Integer> ranks = new HashMap<>();
        favoured.forEach(address -> ranks.put(address, ranks.size()));
        return ChangingKeys.sort(
                        view().liveList.stream(),
                        disk -> new Rank(
                                unfitness(disk, avoidedMachine),
                                ranks.getOrDefault(disk.address(), ranks.size()),
                                disk.id() - origin - 1))
                .toList();
    }

    /** Returns the live disks in a ring whose start depends on the blob, which spreads many blobs evenly. */
    List<Disk> ringFor(String sha256) {
        List<Disk> live = view().liveList;
        return live.isEmpty()
                ? live
                : ring(live.get(Math.floorMod(sha256.hashCode(), live.size())).id(), "", List.of());
    }

    private View view() {
        View last = view;
        List<Disk> live = directory.live();
        List<Disk> known = directory.known();
        if (!live.equals(last.liveList) || !known.equals(last.knownList)) {
            Map<Integer, Disk> byId = new HashMap<>();
            Stream.concat(known.stream(), live.stream()).forEach(disk -> byId.put(disk.id(), disk));
            Set<Integer> liveIds = live.stream().map(Disk::id).collect(Collectors.toSet());
            last = new View(List.copyOf(live), List.copyOf(known), liveIds, byId);
            view = last;
        }
        return last;
    }
}
