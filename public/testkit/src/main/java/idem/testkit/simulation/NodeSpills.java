package idem.testkit.simulation;

import idem.engine.ports.SharedBytes;
import idem.engine.ports.SpillDisk;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The files to which one node spills its logs. In a schedule with faults, some can't be written, and a few can't be read. */
final class NodeSpills implements SpillDisk {
    private static final String UNREADABLE = "spills that could not be read";

    /** Each restarts a node, which makes the others read theirs. */
    private static final int MOST_UNREADABLE = 3;

    private final Node node;
    private final Cluster cluster;
    private final long quotaBytes;
    private long usedBytes;

    NodeSpills(Node node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        quotaBytes = cluster.conditions.settings().spillBytes();
    }

    long usedBytes() {
        return usedBytes;
    }

    @Override
    public File write(List<SharedBytes> pieces) {
        var file = new Spilled(pieces.stream().mapToLong(SharedBytes::length).sum());
        usedBytes += file.sizeBytes;
        node.post(cluster.dice.upTo(cluster.conditions.syncNs()), () -> file.write(pieces));
        return file;
    }

    @Override
    public boolean hasRoom() {
        return usedBytes < quotaBytes;
    }

    @Override
    public boolean isCached() {
        return usedBytes < quotaBytes / node.cores;
    }

    @Override
    public boolean isHalfFull() {
        return usedBytes > quotaBytes / 2;
    }

    private boolean failsOneIn(int odds) {
        return cluster.conditions.faults() > 0 && cluster.dice.oneIn(odds);
    }

    private final class Spilled implements File {
        private final long sizeBytes;
        private final CompletableFuture<Void> written = new CompletableFuture<>();
        private List<byte[]> contents = List.of();
        private boolean deleted;

        Spilled(long sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        @Override
        public CompletableFuture<?> written() {
            return written;
        }

        @Override
        public byte[] read(int piece) throws IOException {
            if (deleted || contents.isEmpty()) {
                throw new IllegalStateException("a spill was read that is not on the disk");
            }
            if (cluster.unreadableSpills.test(node)
                    || (cluster.coverage.of(UNREADABLE) < MOST_UNREADABLE && failsOneIn(200))) {
                cluster.coverage.count(UNREADABLE);
                throw new IOException("the disk failed");
            }
            cluster.coverage.count("spilled pages read back");
            return contents.get(piece).clone();
        }

        @Override
        public void delete() {
            usedBytes -= deleted ? 0 : sizeBytes;
            deleted = true;
        }

        private void write(List<SharedBytes> pieces) {
            List<byte[]> copies =
                    pieces.stream().map(piece -> piece.copyAfter(new byte[0])).toList();
            if (cluster.unwritableSpills.test(node) || failsOneIn(20)) {
                cluster.coverage.count("spills that could not be written");
                written.completeExceptionally(new IOException("the disk is full"));
            } else {
                cluster.coverage.count("spills written");
                contents = copies;
                written.complete(null);
            }
        }
    }
}
