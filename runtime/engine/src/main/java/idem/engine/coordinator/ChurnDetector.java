package idem.engine.coordinator;

import java.util.OptionalLong;

/**
 * Notices when nodes are lost one after another. After a single loss a checkpoint would only hold up the replay. But when the next
 * loss is near, each recovery is followed by one at once, or the replays would grow until the run made no progress.
 */
final class ChurnDetector {
    private static final long MOST_GAP_NS = 7_000_000_000L;

    private OptionalLong recoveredNs = OptionalLong.empty();
    private boolean wantsCheckpoint;

    void recovered(long nowNs) {
        wantsCheckpoint |= recoveredNs.isPresent() && nowNs - recoveredNs.getAsLong() < MOST_GAP_NS;
        recoveredNs = OptionalLong.of(nowNs);
    }

    void committed() {
        wantsCheckpoint = false;
    }

    boolean wantsCheckpoint() {
        return wantsCheckpoint;
    }
}
