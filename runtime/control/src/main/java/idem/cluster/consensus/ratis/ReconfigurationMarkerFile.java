package idem.cluster.consensus.ratis;

import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.upgrade.OldRecords;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps a node's {@link ReconfigurationMarker} as a {@link NoteFile}, beside its {@link PartnerFile} and its {@link ProgressFile}. */
public final class ReconfigurationMarkerFile {
    private static final RecordCodec<ReconfigurationMarker> MARKERS = RecordCodec.of(ReconfigurationMarker.class);

    private final NoteFile file;
    private final ProgressFile progress;

    public ReconfigurationMarkerFile(Path folder, Address node, ClusterGeneration generation) {
        this(folder, null, node, generation);
    }

    /** @param spare see {@link ProgressFile} */
    public ReconfigurationMarkerFile(Path folder, @Nullable Path spare, Address node, ClusterGeneration generation) {
        file = NoteFile.named("growth-" + PartnerFile.suffix(node, generation), folder, spare);
        progress = new ProgressFile(folder, spare, node, generation);
    }

    public ProgressFile progress() {
        return progress;
    }

    /** Is for a node that begins or joins another history. */
    public void delete() throws IOException {
        file.delete(MARKERS.encode(ReconfigurationMarker.NONE));
        progress.delete();
    }

    ReconfigurationMarker read() {
        return file.read().map(OldRecords::growth).map(MARKERS::decode).orElse(ReconfigurationMarker.NONE);
    }

    void write(ReconfigurationMarker reconfigurationMarker) throws IOException {
        NoteFile.write(file.inUse(), MARKERS.encode(reconfigurationMarker));
    }
}
