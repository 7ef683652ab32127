package idem.cluster.node;

import idem.cluster.consensus.ratis.SeatArchive;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.DiskContents;
import idem.cluster.store.LastingFiles;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads a data folder without locking or changing it, whether or not a node is running on it. */
public record DiskReader(Path root) {
    public boolean isDataFolder() {
        return Stream.of(DataFolder.indexIn(root), DataFolder.controlIn(root), DataFolder.blobsIn(root))
                .anyMatch(Files::exists);
    }

    public DiskContents contents() throws IOException {
        List<SeatArchive> seats = SeatArchive.readAll(DataFolder.controlIn(root));
        return new DiskContents(
                RunListing.byRun(Stream.concat(
                        seats.stream().flatMap(seat -> seat.runs().stream()),
                        ResultIndex.read(DataFolder.indexIn(root)))),
                copies().hashes(),
                seats.stream().flatMap(seat -> seat.nodes().stream()).distinct().toList());
    }

    /** Returns a blob's bytes, if the folder has a copy that matches its hash. */
    public Optional<byte[]> read(BlobRef blob) {
        return copies().read(blob.sha256());
    }

    private LastingFiles copies() {
        return new LastingFiles(DataFolder.blobsIn(root));
    }
}
