package idem.cluster.consensus;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.Reply;
import idem.cluster.time.RoundBatcher;
import idem.cluster.time.Tasks;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A voter's note of how far the group has committed, kept apart from its data folder. It shows that the data has gone back even if every
 * voter's has, and then keeps the cluster closed until a recovery has accepted the loss. A copy is in the node's {@link RestartMarker},
 * which shows as much if the note's folder has gone back too, and the machine has stayed up. It is thread-safe, and never blocks, since the
 * folder may be a shared one that hangs.
 */
public final class ProgressNote {
    private final VoterDisk disk;
    private final Function<CommitWatermark, Set<Long>> nonces;
    private final Copy copy;
    private final RoundBatcher writes;
    private final DistinctLog log = new DistinctLog();

    /** What an earlier process noted, until a leader has had the chance to hear of it. */
    private @Nullable NotedProgress inherited;

    private final boolean startedCold;
    private boolean accepted;
    private boolean hasVoted;
    private CommitWatermark wanted = CommitWatermark.NONE;
    private volatile NotedProgress written = NotedProgress.NONE;

    /** Keeps the note's watermark in the machine's memory. */
    interface Copy {
        void keep(CommitWatermark watermark) throws IOException;
    }

    /**
     * @param nonces gives those of all the leaders up to a watermark, or none
     * @param remembered what an earlier process gave to its {@code copy}
     */
    ProgressNote(VoterDisk disk, Function<CommitWatermark, Set<Long>> nonces, NotedProgress remembered, Copy copy) {
        this.copy = copy;
        this.disk = disk;
        this.nonces = nonces;
        writes = new RoundBatcher(() -> Tasks.call(this::write, disk.io()));
        NotedProgress onDisk = disk.progress();
        inherited = onDisk.watermark().log().isBefore(remembered.watermark().log()) ? remembered : onDisk;
        startedCold = !hasKeptUp(remembered, onDisk.watermark(), disk.watermark());
        hasVoted = !inherited.equals(NotedProgress.NONE);
    }

    public synchronized Reply.Inherited inherited() {
        return inherited == null
                ? new Reply.Inherited(NotedProgress.NONE, false, false)
                : new Reply.Inherited(inherited, accepted, startedCold);
    }

    /** Returns the position that some voter's log must have reached, for the group to elect a leader. */
    synchronized LogPosition required() {
        return inherited == null || accepted
                ? LogPosition.EMPTY
                : inherited.watermark().log();
    }

    /** Lets the group elect a leader on data folders that have gone back. That one serves only the recovery. */
    public synchronized void acceptRestore() {
        accepted = true;
    }

    /** Completes once the note is at a leader's watermark, or past it. */
    public synchronized CompletableFuture<?> raiseTo(CommitWatermark watermark) {
        if (inherited != null && watermark.log().isBefore(inherited.watermark().log())) {
            return CompletableFuture.failedFuture(new IOException("this node has noted more, and has yet to join"));
        }
        inherited = null;
        wanted = wanted.max(watermark);
        return due().equals(written) ? CompletableFuture.completedFuture(null) : writes.next();
    }

    synchronized void joined(CommitWatermark watermark) {
        inherited = null;
        follow(watermark);
    }

    /** Hears that the node votes. A thousand others may share the folder, and write nothing there. */
    synchronized void begin() {
        hasVoted = true;
    }

    /** Takes a watermark that the data folder has just synced. */
    synchronized void follow(CommitWatermark synced) {
        if (hasVoted && inherited == null) {
            var _ = raiseTo(synced);
        }
    }

    /**
     * Says whether the machine's memory has been with these folders, which it has not if they were brought from a later state or another history.
     * The copy is written before the note, and just after the data folder's watermark.
     */
    private static boolean hasKeptUp(NotedProgress remembered, CommitWatermark noted, CommitWatermark ofData) {
        CommitWatermark copy = remembered.watermark();
        return !remembered.equals(NotedProgress.NONE)
                && !copy.log().isBefore(noted.log())
                && copy.log().term() >= ofData.log().term()
                && (noted.nonce() == 0
                        || noted.nonce() == copy.nonce()
                        || remembered.nonces().contains(noted.nonce()));
    }

    private synchronized NotedProgress due() {
        return new NotedProgress(wanted, nonces.apply(wanted));
    }

    private NotedProgress write() throws IOException {
        NotedProgress note = due();
        if (!note.equals(written)) {
            try {
                copy.keep(note.watermark());
                disk.keepProgress(note);
            } catch (IOException e) {
                log.report("could not note this voter's progress outside its data folder, and clients are answered"
                        + " only while most voters can: " + e);
                throw e;
            }
            written = note;
        }
        return note;
    }
}
