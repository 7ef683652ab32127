package idem.cluster.consensus;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a node's {@link CachedHardState} up to date. It is thread-safe. */
final class HardStateCache {
    private final VoterDisk disk;
    private final WatermarkStore mark;
    /** An earlier process's floors. Each gives way to this one's first, which covers the earlier promises too. */
    private final Map<String, Fence.Floor> inherited = new TreeMap<>();

    /** The same, for as long as the disk is not known to be of their history. */
    private final Map<String, Fence.Floor> unclaimed = new TreeMap<>();

    /** The floors from before a stop or a pause that outlasted the lease. They cover as much as ever. */
    private final Map<String, Fence.Floor> lapsed = new TreeMap<>();

    private boolean unclaimedHaveLapsed;
    private final long inheritedDraw;
    private final Map<String, Fence.Floor> own = new TreeMap<>();
    private final PauseDetector pauses;
    private int lapses;
    private @Nullable CachedHardState written;

    HardStateCache(VoterDisk disk, WatermarkStore mark) {
        this.disk = disk;
        this.mark = mark;
        pauses = new PauseDetector(disk);
        CachedHardState found = disk.lease();
        inheritedDraw = found.draw();
        unclaimedHaveLapsed = !found.holdsAt(disk.uptimeNs());
        unclaimed.putAll(found.floors());
        unclaimed.keySet().retainAll(disk.found());
        claim();
        mark.afterSync(this::nameFirstLeader);
    }

    /**
     * Lets a disk from before the lease's leader take the lease over, at a later call, once it has synced a mark of that leader again.
     *
     * @param reached the end of the most advanced log that a survey has found
     */
    synchronized void restoreMark(LogPosition reached, boolean evenIfLapsed) {
        claim();
        if (!unclaimed.isEmpty() && (evenIfLapsed || !unclaimedHaveLapsed)) {
            mark.restore(inheritedDraw, reached);
        }
    }

    /**
     * Counts the pauses that have ended the lease. The cluster may have been recovered in any of them, so the process is then
     * like one that has started too late. This must be called every few seconds.
     */
    synchronized int lapses() {
        PauseDetector.Pause pause = pauses.sinceLastAsked();
        if (pause != PauseDetector.Pause.NONE) {
            lapses++;
            unclaimedHaveLapsed = true;
            List.of(inherited, own).forEach(lapsed::putAll);
            List.of(inherited, own).forEach(Map::clear);
            if (pause == PauseDetector.Pause.OF_THE_MACHINE) {
                List.of(unclaimed, lapsed).forEach(Map::clear);
            }
            if (written != null) {
                long lapsedNs = disk.uptimeNs() - CachedHardState.LENGTH.toNanos();
                tryToKeep(new CachedHardState(Map.copyOf(lapsed), written.draw(), lapsedNs));
            }
        }
        return lapses;
    }

    /** @param evenIfLapsed whether something else shows that the cluster has not been recovered without this node */
    synchronized Optional<Fence.Floor> floorOf(String replica, boolean evenIfLapsed) {
        return Optional.ofNullable(own.getOrDefault(replica, inherited.get(replica)))
                .or(() -> Optional.ofNullable(lapsed.get(replica)).filter(_ -> evenIfLapsed));
    }

    /** Renews the lease, even if the replica had promised as much before. It fails unless there have been just so many {@link #lapses}. */
    synchronized void promised(String replica, Fence.Floor floor, int knownLapses) throws IOException {
        if (lapses() != knownLapses) {
            throw new IOException("replica " + replica + " has stood still for too long");
        }
        own.merge(replica, floor, Fence.Floor::max);
        Map<String, Fence.Floor> floors = new TreeMap<>(inherited);
        floors.putAll(own);
        keep(new CachedHardState(floors, mark.synced().draw(), disk.uptimeNs()));
    }

    synchronized void forget(String replica) {
        List.of(unclaimed, lapsed, inherited, own).forEach(floors -> floors.remove(replica));
    }

    /** Terms and positions say nothing of a disk that has come back from another history. */
    private synchronized void claim() {
        CommitWatermark synced = mark.synced();
        if (synced.draw() == inheritedDraw
                || (inheritedDraw != 0 && mark.drawsUpTo(synced).contains(inheritedDraw))) {
            (unclaimedHaveLapsed ? lapsed : inherited).putAll(unclaimed);
            unclaimed.clear();
        }
    }

    /** A lease from before the disk's first mark would not count for the disk as it now is. This does not renew it. */
    private synchronized void nameFirstLeader() {
        long draw = mark.synced().draw();
        if (written != null && written.draw() == 0 && draw != 0) {
            tryToKeep(new CachedHardState(written.floors(), draw, written.renewedNs()));
        }
    }

    private void tryToKeep(CachedHardState lease) {
        try {
            keep(lease);
        } catch (IOException _) {
            // The next promise replaces the lease, or fails.
        }
    }

    private void keep(CachedHardState lease) throws IOException {
        disk.keepLease(lease);
        written = lease;
    }
}
