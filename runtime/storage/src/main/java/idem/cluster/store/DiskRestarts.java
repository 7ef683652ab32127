package idem.cluster.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers since which of a run's epochs each disk has been served by one process. A disk may come back from a restart
 * old or damaged, and nobody would know until its layers were needed. It is thread-safe.
 */
final class DiskRestarts {
    private record Life(int node, int sinceEpoch) {}

    private final DiskDirectory directory;
    private final Map<Integer, Life> lives = new HashMap<>();

    DiskRestarts(DiskDirectory directory) {
        this.directory = directory;
    }

    /** A node that is new itself knows nothing of earlier epochs, and doubts all their layers. */
    synchronized void epochOpened(int epoch) {
        for (Disk disk : directory.live()) {
            int node = directory.nodeOf(disk.id());
            Life life = lives.get(disk.id());
            if (life == null || life.node != node) {
                lives.put(disk.id(), new Life(node, epoch));
            }
        }
    }

    synchronized boolean noneSince(int epoch, List<Integer> disks) {
        for (int disk : disks) {
            Life life = lives.get(disk);
            if (life == null || life.sinceEpoch > epoch || life.node != directory.nodeOf(disk)) {
                return false;
            }
        }
        return true;
    }
}
