package idem.cluster.node;

import idem.cluster.control.SealedFile;
import idem.cluster.net.ClusterConfig;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder, locked against other processes for as long as it is open.
 *
 * <pre>
 * lock
 * identity   which disk this is, and of which cluster
 * control/   a folder for each seat
 * blobs/
 * </pre>
 */
final class DataFolder implements AutoCloseable {
    /**
     * @param cluster a hash of the cluster's secret id
     * @param history see {@link idem.cluster.ledger.Roster#history}; 0 until the first join
     */
    record Identity(String folder, int cluster, long history) {}

    private static final RecordCodec<Identity> IDENTITIES = RecordCodec.of(Identity.class);
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private final Path root;
    private final FileChannel lock;
    private Identity identity;

    DataFolder(Path root, ClusterConfig config) throws IOException {
        this.root = Files.createDirectories(root);
        this.lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock()) {
                throw new IOException(root + " is in use by another node; stop that one, or choose another folder");
            }
            this.identity = identify(config.id().hashCode());
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    Identity identity() {
        return identity;
    }

    Path control() {
        return root.resolve("control");
    }

    Path blobs() {
        return root.resolve("blobs");
    }

    void joined(long history) throws IOException {
        if (identity.history() != history) {
            identity = write(new Identity(identity.folder(), identity.cluster(), history));
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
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
            return write(new Identity(UUID.randomUUID().toString(), cluster, 0));
        }
        if (found.cluster() != cluster) {
            throw new IOException(root + " belongs to another cluster; choose another folder, or delete this one");
        }
        return found;
    }

    private @Nullable Identity read() {
        Path file = root.resolve("identity");
        try {
            return Files.exists(file) ? IDENTITIES.decode(SealedFile.read(file)) : null;
        } catch (IOException | MalformedException e) {
            LOG.warn("{}; the node will join as a new disk", e.getMessage());
            return null;
        }
    }

    private Identity write(Identity next) throws IOException {
        SealedFile.write(root.resolve("identity"), IDENTITIES.encode(next));
        return next;
    }
}
