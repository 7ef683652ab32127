package idem.cluster.consensus;

import java.time.Duration;
import java.util.Map;

/**
 * What a node's replicas have promised, kept in its machine's memory, where no restore of a disk takes it back. With it a quick
 * restart is no worse than a pause. It must lapse, since a group whose nodes stay down may be recovered without them.
 * One that has lapsed counts only beside a voter that has had a leader within that time.
 *
 * @param floors for each replica, by its id, one that covers all that it has promised
 * @param nonce that of the disk's watermark, which tells the history that the floors are of
 * @param renewedNs see {@link VoterDisk#uptimeNs}
 */
public record CachedHardState(Map<String, Fence.Floor> floors, long nonce, long renewedNs) {
    /** How soon after its last renewal the next process must start. Every recovery takes longer than this. */
    public static final Duration LENGTH = Duration.ofSeconds(15);

    public static final CachedHardState NONE = new CachedHardState(Map.of(), 0, 0);

    boolean holdsAt(long nowNs) {
        return nowNs - renewedNs >= 0 && nowNs - renewedNs < LENGTH.toNanos();
    }
}
