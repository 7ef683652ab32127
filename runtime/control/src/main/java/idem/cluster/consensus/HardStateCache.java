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
    private final WatermarkStore watermark;
    /** An earlier process's floors. Each gives way to this one's first, which covers the earlier promises too. */
    private final Map<String, Fence.Floor> inherited = new TreeMap<>();

    /** The same, for as long as the disk is not known to be of their history. */
    private final Map<String, Fence.Floor> unclaimed = new TreeMap<>();

    /** The floors from before a stop or a pause that outlasted the cached hard state. They cover as much as ever. */
    private final Map<String, Fence.Floor> lapsed = new TreeMap<>();

    private boolean unclaimedHaveLapsed;
    private final long inheritedNonce;
    private final Map<String, Fence.Floor> own = new TreeMap<>();
    private final PauseDetector pauses;
    private int lapses;
    private @Nullable CachedHardState written;

    HardStateCache(VoterDisk disk, WatermarkStore watermark) {
        this.disk = disk;
        this.watermark = watermark;
        pauses = new PauseDetector(disk);
        CachedHardState found = disk.cachedHardState();
        inheritedNonce = found.nonce();
        unclaimedHaveLapsed = !found.holdsAt(disk.uptimeNs());
        unclaimed.putAll(found.floors());
        unclaimed.keySet().retainAll(disk.found());
        claim();
        watermark.afterSync(this::nameFirstLeader);
    }

    /**
     * Lets a disk from before the cached hard state's leader take that state over, at a later call, once it has synced a watermark of
     * that leader again.
     *
     * @param reached the end of the most advanced log that a survey has found
     */
    synchronized void restoreWatermark(LogPosition reached, boolean evenIfLapsed) {
        claim();
        if (!unclaimed.isEmpty() && (evenIfLapsed || !unclaimedHaveLapsed)) {
            watermark.restore(inheritedNonce, reached);
        }
    }

    /**
     * Counts the pauses that have ended the cached hard state. The cluster may have been recovered in any of them, so the process is then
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
                tryToKeep(new CachedHardState(Map.copyOf(lapsed), written.nonce(), lapsedNs));
            }
        }
        return lapses;
    }

    /** @param evenIfLapsed whether something else shows that the cluster has not been recovered without this node */
    synchronized Optional<Fence.Floor> floorOf(String replica, boolean evenIfLapsed) {
        return Optional.ofNullable(own.getOrDefault(replica, inherited.get(replica)))
                .or(() -> Optional.ofNullable(lapsed.get(replica)).filter(_ -> evenIfLapsed));
    }

    /** Renews the cached hard state, even if the replica had promised as much before. It fails unless there have been just so many {@link #lapses}. */
    synchronized void promised(String replica, Fence.Floor floor, int knownLapses) throws IOException {
        if (lapses() != knownLapses) {
            throw new IOException("replica " + replica + " has stood still for too long");
        }
        own.merge(replica, floor, Fence.Floor::max);
        Map<String, Fence.Floor> floors = new TreeMap<>(inherited);
        floors.putAll(own);
        keep(new CachedHardState(floors, watermark.synced().nonce(), disk.uptimeNs()));
    }

    synchronized void forget(String replica) {
        List.of(unclaimed, lapsed, inherited, own).forEach(floors -> floors.remove(replica));
    }

    /** Terms and positions say nothing of a disk that has come back from another history. */
    private synchronized void claim() {
        CommitWatermark synced = watermark.synced();
        if (synced.nonce() == inheritedNonce
                || (inheritedNonce != 0 && watermark.noncesUpTo(synced).contains(inheritedNonce))) {
            (unclaimedHaveLapsed ? lapsed : inherited).putAll(unclaimed);
            unclaimed.clear();
        }
    }

    /** A cached hard state from before the disk's first watermark would not count for the disk as it now is. This does not renew it. */
    private synchronized void nameFirstLeader() {
        long nonce = watermark.synced().nonce();
        if (written != null && written.nonce() == 0 && nonce != 0) {
            tryToKeep(new CachedHardState(written.floors(), nonce, written.renewedNs()));
        }
    }

    private void tryToKeep(CachedHardState cachedHardState) {
        try {
            keep(cachedHardState);
        } catch (IOException _) {
            // The next promise replaces the cached hard state, or fails.
        }
    }

    private void keep(CachedHardState cachedHardState) throws IOException {
        disk.keepCachedHardState(cachedHardState);
        written = cachedHardState;
    }
}
