package idem.cluster.consensus.ratis;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a voter's {@link NotedProgress}, as a {@link MirroredFile} in the cluster's folder, or in a spare one if that is read-only. */
public final class ProgressFile {
    private static final RecordCodec<NotedProgress> NOTES = RecordCodec.of(NotedProgress.class);
    private static final RecordCodec<LogPosition> POSITIONS = RecordCodec.of(LogPosition.class);

    private static final Logger LOG = LoggerFactory.getLogger(ProgressFile.class);

    private final NoteFile place;

    /** Builds of format 9 noted only a position, and must find nothing else there after an upgrade is called off. */
    private final Path ofFormat9;

    private final Path file;

    /** Becomes the first note of a generation, for which the disk may by then be too full. */
    private final Path room;

    ProgressFile(Path usualFolder, @Nullable Path spare, Address node, ClusterGeneration generation) {
        String suffix = PartnerFile.suffix(node, generation);
        place = NoteFile.named("progress-mark-" + suffix, usualFolder, spare);
        ofFormat9 = usualFolder.resolve("progress-" + suffix);
        file = place.inUse();
        room = file.resolveSibling("room-for-progress-" + PartnerFile.suffix(node, ClusterGeneration.FIRST));
    }

    /** Sets files aside for the next note that has none, if the disk allows. */
    public void keepRoom() {
        try {
            if (MirroredFile.readAndMend(room).isEmpty()) {
                writeTo(room, NotedProgress.NONE);
            }
        } catch (IOException e) {
            LOG.warn("could not set {} aside for a note of progress: {}", room, e.toString());
        }
    }

    /** Says whether the node has the right to keep a note. The disk may be too full for one all the same. */
    public boolean isPermitted() {
        return Stream.iterate(file.toAbsolutePath(), Objects::nonNull, Path::getParent)
                .filter(Files::exists)
                .limit(1)
                .anyMatch(nearest -> Files.isWritable(nearest) && (Files.isDirectory(nearest) || Files.exists(file)));
    }

    /**
     * Is for a data folder that an earlier version has left. If that has had a leader which the note does not know, it went on from its
     * backup after an upgrade was called off, and the note is of the history that was given up then. It says whether that was so.
     */
    public boolean deleteIfAbandoned(CommitWatermark imported) throws IOException {
        boolean isAbandoned = CommitWatermark.isLacking(imported.nonce(), read().nonces());
        if (isAbandoned) {
            delete();
        }
        return isAbandoned;
    }

    NotedProgress read() {
        NotedProgress note = place.read().map(NOTES::decode).orElse(null);
        if (note != null) {
            return note;
        }
        LogPosition position =
                MirroredFile.read(ofFormat9).map(POSITIONS::decode).orElse(LogPosition.EMPTY);
        return new NotedProgress(new CommitWatermark(position, 0, 0, LeaderHistory.Point.START), Set.of());
    }

    void write(NotedProgress note) throws IOException {
        if (!MirroredFile.exists(file) && MirroredFile.exists(room)) {
            overwrite(room, note);
            MirroredFile.move(room, file);
            keepRoom();
        } else {
            overwrite(file, note);
        }
    }

    /** The watermark alone needs no new block, and is all that shows a restore. */
    private void overwrite(Path target, NotedProgress note) throws IOException {
        try {
            writeTo(target, note);
        } catch (IOException perhapsFull) {
            writeTo(target, new NotedProgress(note.watermark(), Set.of()));
        }
    }

    private static void writeTo(Path target, NotedProgress note) throws IOException {
        NoteFile.write(target, NOTES.encode(note));
    }

    void delete() throws IOException {
        place.delete(NOTES.encode(NotedProgress.NONE), ofFormat9);
    }
}
