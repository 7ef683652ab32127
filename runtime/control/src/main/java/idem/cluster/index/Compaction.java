package idem.cluster.index;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.RunSerial;
import idem.engine.wire.MalformedException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One rewriting of an index without its deleted runs. It holds a record at a time, and leaves the file as it is until a whole draft
 * can take its place. A {@link #survey} finds the blobs that may go, since there may be no room for the draft until they have.
 * The records that were there at the beginning are then copied, and at last those that have come since. Only one thread may call it.
 */
final class Compaction {
    /** So few bytes are copied and synced in about the time of a sync alone. */
    static final long FEW_BYTES = 256 << 10;

    /** Appends might come as fast as they are copied. */
    private static final int MOST_ROUNDS = 8;

    private record DeletedRun(String identity, RunSerial serial) {}

    private final RecordLog file;
    private final Tombstones tombstones;
    private final long length;
    private final Set<DeletedRun> deleted = new HashSet<>();
    private long keptBytes;
    private long keptRecords;
    private boolean isDamaged;
    private boolean hasFreed;
    private long copiedUpTo;

    /** Begins with the file as it is, all of whose tombstones are among those given. No append may be under way. */
    Compaction(RecordLog file, Tombstones tombstones) throws IOException {
        this.file = file;
        this.tombstones = tombstones;
        this.length = file.length();
    }

    Tombstones tombstones() {
        return tombstones;
    }

    /** Marks the blobs, passes on the records that belong to no run and so are not copied, and says whether it could read all. */
    boolean survey(NamedBlobs blobs, Consumer<IndexUpdate> onNote) throws IOException {
        Reading reading = Reading.between(file, 0, length, (update, record) -> {
            RunListing listing = update.listing();
            if (keeps(listing)) {
                keptRecords++;
                keptBytes += record.length;
                blobs.add(listing);
            } else if (listing.identity().equals(ResultIndex.NO_RUN)) {
                onNote.accept(update);
            } else {
                deleted.add(
                        new DeletedRun(listing.identity(), listing.lifecycle().serial()));
                blobs.markDeleted(listing);
            }
        });
        isDamaged = reading.damaged();
        return !reading.unreadable();
    }

    boolean hasFoundDamage() {
        return isDamaged;
    }

    /** Says whether some later tombstones still cover all that it drops. A hold from another history may save a run. */
    boolean isAllowedBy(Tombstones later) {
        return deleted.stream().allMatch(run -> later.cover(run.identity(), run.serial()));
    }

    Set<String> deletedRuns() {
        return deleted.stream().map(DeletedRun::identity).collect(Collectors.toSet());
    }

    RecordLog.Draft beginDraft() throws IOException {
        return file.beginDraft(keptBytes + file.length() - length);
    }

    /** Frees the deleted runs' records where they are, which may make the room for a draft. Only the first call does anything. */
    void freeInPlace() throws IOException {
        if (!hasFreed && !deleted.isEmpty()) {
            hasFreed = true;
            file.free(length, record -> {
                try {
                    RunListing listing = ResultIndex.UPDATES.decode(record).listing();
                    return !listing.identity().equals(ResultIndex.NO_RUN) && tombstones.cover(listing);
                } catch (MalformedException e) {
                    return false;
                }
            });
        }
    }

    /** Copies what is kept, until little is left to copy or to sync. Says whether the file was as the survey found it. */
    boolean copyTo(RecordLog.Draft draft) throws IOException {
        long[] records = {0};
        Reading reading = Reading.between(file, 0, length, (update, record) -> {
            if (keeps(update.listing())) {
                records[0]++;
                draft.append(record);
            }
        });
        copiedUpTo = length;
        boolean isWhole = !reading.unreadable() && records[0] == keptRecords;
        for (int round = 1; isWhole; round++) {
            draft.sync();
            if (file.length() - copiedUpTo <= FEW_BYTES || round == MOST_ROUNDS) {
                break;
            }
            isWhole = catchUp(draft);
        }
        return isWhole;
    }

    /** Copies all that has been appended since the last copy, later tombstones too, and says whether that was sound. */
    boolean catchUp(RecordLog.Draft draft) throws IOException {
        long from = copiedUpTo;
        copiedUpTo = file.length();
        RecordLog.Contents rest = file.read(from, copiedUpTo, draft::append);
        return !rest.damaged() && !rest.unreadable();
    }

    private boolean keeps(RunListing listing) {
        return !listing.identity().equals(ResultIndex.NO_RUN) && !tombstones.cover(listing);
    }
}
