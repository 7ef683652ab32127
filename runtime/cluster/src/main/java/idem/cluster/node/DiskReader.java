package idem.cluster.node;

import idem.cluster.consensus.ratis.SeatArchive;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.DiskContents;
import idem.cluster.store.LastingFiles;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a data folder without locking or changing it, whether or not a node is running on it. */
public record DiskReader(Path root) {
    public boolean isDataFolder() {
        return Stream.of(DataFolder.indexIn(root), DataFolder.controlIn(root), DataFolder.blobsIn(root))
                .anyMatch(Files::exists);
    }

    public DiskContents contents() throws IOException {
        FolderFormat.require(root);

        List<SeatArchive> seats = SeatArchive.readAll(DataFolder.controlIn(root));
        List<String> unreadable = new ArrayList<>();
        seats.forEach(seat -> unreadable.addAll(seat.unreadable()));
        // The index comes after the seats, whose runs may be moving into it.
        List<RunListing> indexed =
                ResultIndex.read(DataFolder.indexIn(root), unreadable::add).toList();
        return new DiskContents(
                RunListing.byRun(Stream.concat(seats.stream().flatMap(seat -> seat.runs().stream()), indexed.stream())),
                hashes(unreadable),
                seats.stream().flatMap(seat -> seat.nodes().stream()).distinct().toList(),
                seats.stream().mapToLong(SeatArchive::lastRun).max().orElse(0),
                unreadable);
    }

    /** Returns those of some hashes for which the folder has a copy with the right bytes. */
    List<String> intact(List<String> hashes) {
        return hashes.stream().filter(copies()::isIntact).toList();
    }

    /** Returns a blob's bytes, if the folder has a copy that matches its hash. */
    public Optional<byte[]> read(BlobRef blob) {
        return copies().read(blob.sha256());
    }

    private Set<String> hashes(List<String> unreadable) {
        try {
            return copies().hashes();
        } catch (IOException | UncheckedIOException e) {
            unreadable.add(DataFolder.blobsIn(root).toString());
            return Set.of();
        }
    }

    private LastingFiles copies() {
        return new LastingFiles(DataFolder.blobsIn(root));
    }
}
