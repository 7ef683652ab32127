package idem.cluster.consensus.ratis;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.Fence;
import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.consensus.VoterDisk;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder for each of a node's replicas, with Ratis for their server.
 *
 * <pre>
 * REPLICA/         see {@link VoterStorage}
 * REPLICA/remade   is there if the replica was lost, and made again
 * aside-REPLICA/   what was left of it then, until the replica is deleted
 * unused-REPLICA   is there while the replica, or its lack, is known to hide no promise
 * </pre>
 */
public final class VoterFolders implements VoterDisk {
    private static final String REMADE = "remade";
    private static final String ASIDE = "aside-";
    private static final String UNUSED = "unused-";
    /** No configuration names this replica, so a server that goes by it never stands for election. */
    private static final String READER = "0-f";

    record Leaders(@Tag(1) Set<Long> nonces) {}

    private static final RecordCodec<CommitWatermark> WATERMARKS = RecordCodec.of(CommitWatermark.class);
    private static final RecordCodec<Leaders> LEADERS = RecordCodec.of(Leaders.class);

    private final Path root;
    private final Path watermarkFile;
    private final PartnerFile partner;
    private final ReconfigurationMarkerFile reconfigurationMarker;
    private final ProgressFile progress;
    private final RestartMarkerFile restartMarker;
    private final int founders;
    private final Calls calls;
    private final DiskBallast ballast;
    private final List<String> found;

    /** Calls into Ratis block. On a one-core node, virtual threads would queue them behind the store's work. */
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("replica").daemon().factory());

    public VoterFolders(
            Path root,
            Path watermarkFile,
            ClusterConfig config,
            Calls calls,
            PartnerFile partner,
            ReconfigurationMarkerFile reconfigurationMarker,
            RestartMarkerFile restartMarker)
            throws IOException {
        this.watermarkFile = watermarkFile;
        this.partner = partner;
        this.reconfigurationMarker = reconfigurationMarker;
        this.progress = reconfigurationMarker.progress();
        this.restartMarker = restartMarker;
        this.root = Files.createDirectories(root);
        this.founders = config.founders().size();
        this.calls = calls;
        ballast = new DiskBallast(root);
        try (Stream<Path> paths = Files.list(root)) {
            found = paths.map(path -> path.getFileName().toString())
                    .filter(VoterId::isId)
                    .toList();
        }
    }

    /** Gives a founder its empty replica, if it is one of the first voters. */
    public static void format(Path root, ClusterConfig config, Address address) throws IOException {
        for (VoterId replica : VoterId.founding(config)) {
            if (replica.address().equals(address)) {
                makeFolder(root.resolve(replica.id()));
            }
        }
    }

    /** Frees the room that is held for the replicas in a folder, which are never to open again. */
    public static void giveUpBallast(Path root) {
        new DiskBallast(root).giveUp();
    }

    public static CommitWatermark watermarkIn(Path watermarkFile) {
        return MirroredFile.readAndMend(watermarkFile).map(WATERMARKS::decode).orElse(CommitWatermark.NONE);
    }

    /** The files stay, since a node must write them before it joins, and its disk may be too full for new ones. */
    public static void clearWatermark(Path watermarkFile) throws IOException {
        if (MirroredFile.exists(watermarkFile)) {
            MirroredFile.write(watermarkFile, WATERMARKS.encode(CommitWatermark.NONE));
        }
    }

    @Override
    public Executor io() {
        return threads;
    }

    @Override
    public List<String> found() {
        return found;
    }

    @Override
    public boolean isBlank(String id) {
        return contents(root.resolve(id)).size() <= 1;
    }

    @Override
    public boolean isTrimmed(String id) {
        return contents(root.resolve(id)).stream()
                .anyMatch(path -> path.toFile().getName().startsWith("snapshot."));
    }

    @Override
    public boolean isRemade(String id) {
        return !Files.notExists(root.resolve(id).resolve(REMADE));
    }

    /** The folder gets its name last, since without its flag it would pass for a replica that never held anything. */
    @Override
    public synchronized void remake(String id) throws IOException {
        requireOpen();
        ballast.drawIfShort();
        Path draft = root.resolve(REMADE);
        deleteFolder(draft);
        Files.createFile(Files.createDirectory(draft).resolve(REMADE));
        SealedFile.sync(draft);
        Path folder = root.resolve(id);
        if (Files.exists(root.resolve(ASIDE + id))) {
            deleteFolder(folder);
        } else if (Files.exists(folder)) {
            Files.move(folder, root.resolve(ASIDE + id), StandardCopyOption.ATOMIC_MOVE);
        }
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        SealedFile.sync(root);
    }

    @Override
    public Set<String> unused() {
        return Stream.ofNullable(root.toFile().list())
                .flatMap(Arrays::stream)
                .filter(name -> name.startsWith(UNUSED))
                .map(name -> name.substring(UNUSED.length()))
                .collect(Collectors.toSet());
    }

    @Override
    public synchronized void keepUnused(Set<String> ids) throws IOException {
        requireOpen();
        for (String id : unused()) {
            if (!ids.contains(id)) {
                Files.delete(root.resolve(UNUSED + id));
            }
        }
        for (String id : ids) {
            Files.write(root.resolve(UNUSED + id), new byte[0]);
        }
        SealedFile.sync(root);
    }

    @Override
    public VoterReport read(VoterId replica, List<VoterId> first) throws IOException {
        Path folder = root.resolve(replica.id());
        var founding = new VoterConfiguration(first, List.of());
        if (Files.isDirectory(folder) && isBlank(replica.id())) {
            return new VoterReport(0, LogPosition.EMPTY, founding, false);
        }
        ballast.drawIfShort();
        var reader = new VoterId(READER, replica.address());
        try (var voter =
                new RatisReplica(reader, folder, List.of(), founders, Fence.closed(() -> 0), calls, () -> {})) {
            VoterReport found = voter.report();
            return found.configuration().all().isEmpty()
                    ? new VoterReport(found.term(), found.log(), founding, false)
                    : found;
        }
    }

    @Override
    public Replica create(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException {
        // A replica in a data folder that has lost its other files would pass for one of the first format, and stop the
        // node's next start.
        if (Files.notExists(root) && Files.notExists(root.resolveSibling("lock"))) {
            throw new IOException(root + " has vanished");
        }
        ballast.drawIfShort();
        makeFolder(root.resolve(replica.id()));
        return start(replica, first, fence, onChange);
    }

    @Override
    public Replica open(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException {
        ballast.drawIfShort();
        return start(replica, first, fence, onChange);
    }

    @Override
    public CommitWatermark watermark() {
        return watermarkIn(watermarkFile);
    }

    @Override
    public synchronized void keepWatermark(CommitWatermark watermark) throws IOException {
        requireOpen();
        MirroredFile.write(watermarkFile, WATERMARKS.encode(watermark));
    }

    @Override
    public Set<Long> nonces() {
        return MirroredFile.readAndMend(leadersBeside(watermarkFile))
                .map(LEADERS::decode)
                .map(Leaders::nonces)
                .orElse(Set.of());
    }

    @Override
    public synchronized void keepNonces(Set<Long> nonces) throws IOException {
        requireOpen();
        MirroredFile.write(leadersBeside(watermarkFile), LEADERS.encode(new Leaders(nonces)));
    }

    @Override
    public Optional<Address> partner() {
        return partner.get();
    }

    @Override
    public synchronized void keepPartner(@Nullable Address next) throws IOException {
        requireOpen();
        partner.set(next);
    }

    @Override
    public ReconfigurationMarker reconfigurationMarker() {
        return reconfigurationMarker.read();
    }

    @Override
    public synchronized void keepReconfigurationMarker(ReconfigurationMarker next) throws IOException {
        requireOpen();
        reconfigurationMarker.write(next);
    }

    @Override
    public NotedProgress progress() {
        return progress.read();
    }

    @Override
    public void keepProgress(NotedProgress note) throws IOException {
        synchronized (progress) {
            requireOpen();
            progress.write(note);
        }
    }

    @Override
    public RestartMarker restartMarker() {
        return restartMarker.read();
    }

    @Override
    public void keepRestartMarker(RestartMarker next) throws IOException {
        synchronized (restartMarker) {
            requireOpen();
            restartMarker.write(next);
        }
    }

    @Override
    public CachedHardState cachedHardState() {
        return restartMarker.readCachedHardState();
    }

    @Override
    public void keepCachedHardState(CachedHardState next) throws IOException {
        synchronized (restartMarker) {
            requireOpen();
            restartMarker.write(next);
        }
    }

    /** Leases are kept only on Linux, where this is the time since the boot. */
    @Override
    public long uptimeNs() {
        return System.nanoTime();
    }

    @Override
    public long wallClockMs() {
        return System.currentTimeMillis();
    }

    @Override
    public void keepRoom() {
        unlessClosed(ballast::replenish);
    }

    @Override
    public void requireRoom(long bytes) throws IOException {
        ballast.drawIfShort();
        if (Files.exists(root) && root.toFile().getUsableSpace() < bytes) {
            throw new IOException("the disk of " + root + " has no room for a replica of "
                    + Math.ceilDiv(bytes, 1 << 20) + " MiB; delete runs, or free some space");
        }
    }

    @Override
    public void delete(String id) {
        unlessClosed(() -> List.of(ASIDE + id, id).forEach(name -> deleteFolder(root.resolve(name))));
    }

    @Override
    public void giveUpRoom() {
        unlessClosed(ballast::giveUp);
    }

    @Override
    public synchronized void close() {
        synchronized (progress) {
            synchronized (restartMarker) {
                threads.shutdown();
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

    private Replica start(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException {
        return new RatisReplica(replica, root.resolve(replica.id()), first, founders, fence, calls, onChange);
    }

    /** Once the node has closed, its folder may be another's. */
    private synchronized void unlessClosed(Runnable change) {
        if (!threads.isShutdown()) {
            change.run();
        }
    }

    private void requireOpen() throws IOException {
        if (threads.isShutdown()) {
            throw new IOException("the node is stopping");
        }
    }

    private static void deleteFolder(Path folder) {
        contents(folder).reversed().forEach(path -> path.toFile().delete());
    }

    private static void makeFolder(Path folder) throws IOException {
        Files.createDirectories(folder);
        SealedFile.sync(folder.resolve(".."));
        SealedFile.sync(folder.resolve("../.."));
    }

    private static Path leadersBeside(Path watermarkFile) {
        return watermarkFile.resolveSibling("leaders");
    }
}
