package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;

/**
 * A copy of a voter's watermark, kept apart from its data folder. It shows that the data has gone back even if every voter's has, and then
 * keeps the group closed until a recovery accepts the loss. It is thread-safe.
 */
final class ProgressNote {
    private final VoterDisk disk;
    private final DistinctLog log = new DistinctLog();
    private volatile LogPosition inherited;
    private volatile boolean hasVoted;
    private LogPosition written;

    ProgressNote(VoterDisk disk) {
        this.disk = disk;
        written = disk.progress();
        inherited = written;
        hasVoted = !written.equals(LogPosition.EMPTY);
    }

    /** Returns how far an earlier process knew the group to have committed, unless that no longer matters. */
    LogPosition inherited() {
        return inherited;
    }

    /** The file stays until the disk's next mark, so a restart before then brings the note back. */
    void waive() {
        inherited = LogPosition.EMPTY;
    }

    /** Hears that the node votes. A thousand others may share the folder, and write nothing there. */
    void begin() {
        hasVoted = true;
    }

    /** Takes a mark that the data folder has just synced. It blocks. */
    synchronized void follow(LogPosition synced) {
        if (hasVoted && !synced.equals(written)) {
            try {
                disk.keepProgress(synced);
                written = synced;
            } catch (IOException e) {
                log.report(
                        "could not note this voter's progress in the cluster's folder, so a restore may go unnoticed;"
                                + " let it write there, or give it --state: " + e);
            }
        }
    }
}
