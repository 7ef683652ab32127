package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.consensus.ratis.OfflineVoterReader;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunStarts;
import idem.cluster.store.DurableFiles;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps what a folder's replicas knew of how to start their runs. A recovery needs that after the replicas have been set aside,
 * or, if they are from a backup, after a leader has brought them up to date.
 */
record StartsFile(Path root) {
    private static final RecordCodec<RunStarts> STARTS = RecordCodec.of(RunStarts.class);

    /** Returns what the file and some replicas know between them. It changes nothing. */
    RunStarts readWith(List<OfflineVoterReader> replicas) {
        RunStarts kept = MirroredFile.read(file()).map(STARTS::decode).orElse(RunStarts.NONE);
        return replicas.stream().map(OfflineVoterReader::starts).reduce(kept, RunStarts::plus);
    }

    /** Keeps those of some starts that may yet be of use: their runs have no known end, or their plans are still on this disk. */
    void keep(RunStarts known, ResultIndex index) throws IOException {
        var blobs = new DurableFiles(DataFolder.blobsIn(root));
        RunStarts useful = known.only((identity, start) -> !index.isDeleted(identity, start.serial())
                && (!index.knowsEndOf(identity)
                        || (start.state() != null
                                && blobs.mayHave(start.state().plan().sha256()))));
        if (useful.equals(RunStarts.NONE) && MirroredFile.exists(file())) {
            MirroredFile.delete(file());
        } else if (!useful.equals(readWith(List.of()))) {
            MirroredFile.write(file(), STARTS.encode(useful));
        }
    }

    private Path file() {
        return root.resolve("starts");
    }
}
