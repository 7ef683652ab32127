package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.consensus.ratis.OfflineVoterReader;
import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.consensus.ratis.VoterFolders;
import idem.cluster.index.RecordLog;
import idem.cluster.index.ResultIndex;
import idem.cluster.index.UnnamedBlobs;
import idem.cluster.input.ChunkCache;
import idem.cluster.ledger.RunStarts;
import idem.cluster.store.BlobFolder;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.Folders;
import idem.cluster.store.FreeSpace;
import idem.cluster.transport.BadSetupException;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Secrets;
import idem.cluster.upgrade.OldSpills;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder, locked against other processes for as long as it is open.
 *
 * <pre>
 * lock
 * format-N   see {@link FolderFormat}; mirrored
 * identity   which disk this is, and of which cluster; mirrored
 * probe      written now and then, to see that the disk answers
 * generation        which recovery it has followed, if any; mirrored
 * era-spare  holds the room for that until then; mirrored
 * mark       how far it was told that the control group had committed; mirrored
 * leaders    the draws of the leaders up to there; mirrored
 * index      the runs, and their results' names and hashes
 * settled    see {@link UnnamedBlobs}
 * starts     see {@link StartsFile}; mirrored
 * changes    see {@link idem.cluster.access.ChangeLog}
 * revoked    see {@link idem.cluster.transport.Revocations}
 * control/   a folder for each replica, and the reserve
 * spare/     is empty, and takes the place of control/ in a recovery
 * fenced-N/  the replicas of an earlier generation or identity, which never open again
 * blobs/
 * input-cache/   see {@link ChunkCache}
 * worker/    see {@link idem.cluster.local.AttachedWorker}
 * bucket-hashes/   see {@link idem.cluster.bucket.BucketService}
 * importing-4/, before-format-4/   see {@link idem.cluster.upgrade.Importer}
 * </pre>
 */
public final class DataFolder implements AutoCloseable {
    /**
     * Says which disk this is, and whose.
     *
     * @param cluster a hash of the cluster's secret id
     * @param history see {@link idem.cluster.ledger.Roster#history}; 0 until the first join
     */
    public record Identity(
            @Tag(1) String folder,
            @Tag(2) int cluster,
            @Tag(3) long history) {}

    private static final RecordCodec<Identity> IDENTITIES = RecordCodec.of(Identity.class);
    private static final RecordCodec<ClusterGeneration> GENERATIONS = RecordCodec.of(ClusterGeneration.class);
    private static final String SPARE_ERA = "era-spare";
    private static final String SPARE_CONTROL = "spare";
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private final Path root;
    private final FileChannel lock;
    private final boolean imported;
    private volatile boolean blobsOpened;
    private volatile Identity identity;

    public DataFolder(Path root, ClusterConfig config) throws IOException {
        FolderFormat.require(root);
        this.root = Secrets.createPrivateFolder(root);
        this.lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock()) {
                throw new BadSetupException(
                        root + " is in use by another node; stop that one, or choose another folder");
            }
            imported = FolderFormat.upgrade(root, config.id().hashCode());
            this.identity = identify(config.id().hashCode());
            OldSpills.deleteIn(root);
            keepRoomForGeneration();
            // Without its watermark, a disk is admitted to any history.
            if (MirroredFile.read(watermark()).isEmpty()) {
                UnnamedBlobs.forgetReconciliation(indexIn(root));
            }
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    public Identity identity() {
        return identity;
    }

    /** Says whether it was in an earlier format until it was opened just now. */
    boolean wasImported() {
        return imported;
    }

    static boolean hasBeenUsed(Path root) {
        return MirroredFile.exists(root.resolve("identity")) || hasReplica(root);
    }

    public static boolean hasReplica(Path root) {
        return OfflineVoterReader.existsIn(controlIn(root));
    }

    /** Fails if a folder whose records this build reads is known to be another cluster's. */
    static void requireCluster(Path root, int cluster) throws IOException {
        Optional<Identity> found =
                MirroredFile.readUnlessLost(root.resolve("identity")).map(IDENTITIES::decode);
        if (found.isPresent() && found.get().cluster() != cluster) {
            throw ofAnotherCluster(root);
        }
    }

    /** Returns {@link Identity#cluster} for such a folder, unless that is lost. It changes nothing. */
    static OptionalInt clusterOf(Path root) {
        return MirroredFile.read(root.resolve("identity")).map(IDENTITIES::decode).stream()
                .mapToInt(Identity::cluster)
                .findAny();
    }

    static IOException ofAnotherCluster(Path root) {
        return new BadSetupException(root + " belongs to another cluster; choose another folder, or delete this one");
    }

    public static Path controlIn(Path root) {
        return root.resolve("control");
    }

    public static Path blobsIn(Path root) {
        return root.resolve("blobs");
    }

    public static Path workerIn(Path root) {
        return root.resolve("worker");
    }

    public static Path indexIn(Path root) {
        return root.resolve("index");
    }

    public Path control() {
        return controlIn(root);
    }

    public Path watermark() {
        return root.resolve("mark");
    }

    public Path probe() {
        return root.resolve("probe");
    }

    /** Says whether the folder, or its place for blobs, has been emptied, moved or unmounted under the node. It may block. */
    public boolean hasVanished() {
        return Stream.of("identity", "identity.mirror", "lock")
                        .map(root::resolve)
                        .allMatch(Files::notExists)
                || (blobsOpened && BlobFolder.lacksAPart(blobs()));
    }

    public Path blobs() {
        return blobsIn(root);
    }

    public BlobFolder openBlobs(LongSupplier nanoClock) throws IOException {
        var opened = new BlobFolder(blobs(), nanoClock);
        blobsOpened = true;
        return opened;
    }

    public ChunkCache openInputCache(long heapBytes) {
        return new ChunkCache(root.resolve("input-cache"), new DurableFiles(blobs()), new FreeSpace(root), heapBytes);
    }

    public RecordLog changes() {
        return changesIn(root);
    }

    static RecordLog changesIn(Path root) {
        return RecordLog.in(root.resolve("changes"));
    }

    public ResultIndex openIndex() throws IOException {
        return openIndexIn(root);
    }

    public static ResultIndex openIndexIn(Path root) throws IOException {
        return ResultIndex.open(indexIn(root), new DurableFiles(blobsIn(root)));
    }

    /** Notes how to start the runs that the replicas have as running. Call it before they open, since they may be from a backup. */
    public void keepStarts(ResultIndex index) {
        var file = new StartsFile(root);
        RunStarts starts =
                file.readWith(OfflineVoterReader.readAll(control(), run -> run.withResults(List.of(), List.of())));
        index.spare(starts);
        try {
            file.keep(starts, index);
        } catch (IOException e) {
            LOG.warn(
                    "if {} is from a backup, its runs may be unable to compute lost results again: {}",
                    root,
                    e.toString());
        }
    }

    /** A folder that has lost its generation is in the first, and follows the first node of a later one that it meets. */
    public ClusterGeneration generation() throws IOException {
        return MirroredFile.readUnlessLost(root.resolve("era"))
                .map(GENERATIONS::decode)
                .orElse(ClusterGeneration.FIRST);
    }

    /**
     * Leaves the old history for good, and keeps what its replicas knew of runs. The generation is written last: a folder that stops
     * short of that has only lost its replicas, and goes through this again.
     */
    public void enter(ClusterGeneration later) throws IOException {
        setReplicasAside();
        VoterFolders.clearWatermark(watermark());
        joined(0);
        if (!MirroredFile.exists(root.resolve("era"))) {
            MirroredFile.move(root.resolve(SPARE_ERA), root.resolve("era"));
        }
        MirroredFile.write(root.resolve("era"), GENERATIONS.encode(later));
    }

    /** Parts from a copy of this folder. The replicas go first, since the copy has replicas of the same names. */
    public void becomeAnotherDisk() throws IOException {
        setReplicasAside();
        identity = write(new Identity(Secrets.draw(), identity.cluster(), identity.history()));
    }

    public void joined(long history) throws IOException {
        if (identity.history() != history) {
            identity = write(new Identity(identity.folder(), identity.cluster(), history));
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    /** They may list a run that has been deleted, and no node reads them again. What a disk refuses is left for the next deletion. */
    public void deleteFencedReplicas() {
        try (DirectoryStream<Path> fenced = Files.newDirectoryStream(root, "fenced-*")) {
            for (Path folder : fenced) {
                Folders.delete(folder);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(DataFolder.class)
                    .warn("a fenced folder in {} can't be deleted: {}", root, e.toString());
        }
    }

    private void setReplicasAside() throws IOException {
        VoterFolders.giveUpBallast(control());
        UnnamedBlobs.forgetReconciliation(indexIn(root));
        ResultIndex index = openIndex();
        List<OfflineVoterReader> replicas = OfflineVoterReader.readAll(control());
        for (OfflineVoterReader replica : replicas) {
            index.keep(replica.runs());
            index.keepLastRun(replica.lastRun());
            index.keepTombstones(replica.tombstones());
        }
        var starts = new StartsFile(root);
        starts.keep(starts.readWith(replicas), index);
        if (Files.exists(control())) {
            Files.move(control(), root.resolve("fenced-" + Secrets.draw()), StandardCopyOption.ATOMIC_MOVE);
            if (Files.exists(root.resolve(SPARE_CONTROL))) {
                Files.move(root.resolve(SPARE_CONTROL), control(), StandardCopyOption.ATOMIC_MOVE);
            }
            SealedFile.sync(root);
        }
    }

    /** The disk may be too full for a new file or folder when a recovery comes. */
    private void keepRoomForGeneration() {
        Path spare = root.resolve(SPARE_ERA);
        try {
            Files.createDirectories(root.resolve(SPARE_CONTROL));
            if (!MirroredFile.exists(root.resolve("era"))
                    && MirroredFile.readAndMend(spare).isEmpty()) {
                MirroredFile.write(spare, GENERATIONS.encode(ClusterGeneration.FIRST));
            }
        } catch (IOException e) {
            LOG.warn("{} has no room set aside to note a recovery: {}", root, e.toString());
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }

    private Identity identify(int cluster) throws IOException {
        Identity found = read();
        if (found == null) {
            // Or an attached worker would bring the history that this disk is leaving.
            Folders.delete(workerIn(root));
            syncOwnName();
            return write(new Identity(Secrets.draw(), cluster, 0));
        }
        if (found.cluster() != cluster) {
            throw ofAnotherCluster(root);
        }
        FolderFormat.mend(root);
        return found;
    }

    /** A folder that has only just been made would vanish in a power cut, with all that was synced inside it. */
    private void syncOwnName() throws IOException {
        Path parent = root.resolve("..");
        if (Files.isReadable(parent)) {
            SealedFile.sync(parent);
        }
    }

    private @Nullable Identity read() throws IOException {
        Path file = root.resolve("identity");
        Optional<byte[]> found = MirroredFile.readUnlessLost(file);
        if (found.isEmpty() && MirroredFile.exists(file)) {
            LOG.warn("both copies of {} are damaged; the node will join as a new disk, with all that it holds", file);
        }
        return found.map(IDENTITIES::decode).orElse(null);
    }

    private Identity write(Identity next) throws IOException {
        FolderFormat.mark(root);
        MirroredFile.write(root.resolve("identity"), IDENTITIES.encode(next));
        return next;
    }
}
