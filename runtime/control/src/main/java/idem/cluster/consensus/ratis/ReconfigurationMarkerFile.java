package idem.cluster.consensus.ratis;

import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.upgrade.OldRecords;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Keeps a node's {@link ReconfigurationMarker} and its note of progress, each as a {@link MirroredFile} in the cluster's folder, beside its {@link PartnerFile}. */
public final class ReconfigurationMarkerFile {
    private static final RecordCodec<ReconfigurationMarker> GROWTHS = RecordCodec.of(ReconfigurationMarker.class);
    private static final RecordCodec<LogPosition> POSITIONS = RecordCodec.of(LogPosition.class);

    private final Path file;
    private final Path progress;

    public ReconfigurationMarkerFile(Path folder, Address node, ClusterGeneration generation) {
        file = folder.resolve("growth-" + PartnerFile.suffix(node, generation));
        progress = folder.resolve("progress-" + PartnerFile.suffix(node, generation));
    }

    /** Is for a node that begins or joins another history. */
    public void delete() throws IOException {
        for (Path note : List.of(file, progress)) {
            if (MirroredFile.exists(note)) {
                MirroredFile.delete(note);
            }
        }
    }

    ReconfigurationMarker read() {
        return MirroredFile.readAndMend(file)
                .map(OldRecords::growth)
                .map(GROWTHS::decode)
                .orElse(ReconfigurationMarker.NONE);
    }

    LogPosition readProgress() {
        return MirroredFile.readAndMend(progress).map(POSITIONS::decode).orElse(LogPosition.EMPTY);
    }

    void writeProgress(LogPosition committed) throws IOException {
        MirroredFile.write(progress, POSITIONS.encode(committed));
    }

    void write(ReconfigurationMarker growth) throws IOException {
        MirroredFile.write(file, GROWTHS.encode(growth));
    }
}
