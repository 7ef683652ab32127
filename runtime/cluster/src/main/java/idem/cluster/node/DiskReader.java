package idem.cluster.node;

import idem.cluster.consensus.ratis.SeatArchive;
import idem.cluster.consensus.ratis.SeatFolders;
import idem.cluster.index.HistoryFile;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Lineage;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.local.Folders;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.DiskHistory;
import idem.cluster.protocol.Mark;
import idem.cluster.store.LastingFiles;
import idem.cluster.transport.BadSetupException;
import idem.cluster.upgrade.Importer;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        if (FolderFormat.of(root) < FolderFormat.CURRENT) {
            return contentsOfOldFolder();
        }
        if (Importer.isUnfinished(root)) {
            throw new BadSetupException(
                    root + " is being imported into this build's format; start its node, which finishes that");
        }
        return contents(this, new ArrayList<>());
    }

    /** Imports the records into a scratch folder, and reads those. */
    private DiskContents contentsOfOldFolder() throws IOException {
        Importer old = Importer.read(root);
        Path scratch = Files.createTempDirectory("idem-import");
        try {
            old.writeTo(scratch);
            List<String> unreadable = new ArrayList<>(old.failures());
            unreadable.addAll(old.damaged());
            DiskContents contents = new DiskReader(scratch).contents(this, unreadable);
            if (contents.runs().isEmpty() && !old.failures().isEmpty()) {
                throw new BadSetupException(root + " was written by another build of Idem, and this one can't read "
                        + String.join(", ", old.failures()) + "; check the disk, or use that build");
            }
            return contents;
        } finally {
            Folders.delete(scratch);
        }
    }

    /** Reads this folder's records, and lists the copies in {@code blobs}, which may be another. */
    private DiskContents contents(DiskReader blobs, List<String> unreadable) {
        Path mark = DataFolder.markIn(root);
        List<SeatArchive> seats = SeatArchive.readAll(DataFolder.controlIn(root), SeatFolders.markIn(mark));
        seats.forEach(seat -> unreadable.addAll(seat.unreadable()));
        List<RunListing> stranded = new ArrayList<>();
        // The index comes after the seats, whose runs may be moving into it, and the mark again after the ends that it
        // gives.
        List<RunListing> indexed = ResultIndex.read(DataFolder.indexIn(root), unreadable::add, stranded::add)
                .toList();
        return new DiskContents(
                RunListing.byRun(Stream.concat(seats.stream().flatMap(seat -> seat.runs().stream()), indexed.stream())),
                blobs.hashes(unreadable),
                seats.stream().flatMap(seat -> seat.nodes().stream()).distinct().toList(),
                seats.stream().mapToLong(SeatArchive::lastRun).max().orElse(0),
                unreadable,
                stranded,
                history(SeatFolders.markIn(mark), seats, indexed),
                DataFolder.historiesIn(root).departures());
    }

    /** Says which history the folder is of, given what has been read of it. */
    DiskHistory history(Mark mark, List<SeatArchive> seats, List<RunListing> indexed) {
        HistoryFile notes = DataFolder.historiesIn(root);
        Set<Long> draws = SeatFolders.drawsUpTo(mark, DataFolder.markIn(root));
        List<Ledger> ledgers = seats.stream().map(SeatArchive::committed).toList();
        Map<Long, Long> lastVersions = new HashMap<>();
        Stream.concat(
                        notes.successions().stream(),
                        ledgers.stream().map(ledger -> ledger.roster().lineage().reigns()))
                .forEach(reigns -> {
                    for (int next = 1; next < reigns.size(); next++) {
                        Lineage.Reign successor = reigns.get(next);
                        if (draws.contains(successor.draw())) {
                            lastVersions.put(reigns.get(next - 1).draw(), successor.firstVersion() - 1);
                        }
                    }
                });
        Map<String, Integer> ends = new HashMap<>();
        Stream.concat(
                        indexed.stream(),
                        ledgers.stream()
                                .flatMap(ledger -> ledger.runs().stream().map(RunRecord::listing)))
                .forEach(run -> Optional.ofNullable(run.stop())
                        .filter(RunListing.Stop::isConfirmed)
                        .ifPresent(stop -> ends.merge(run.identity(), stop.results(), Math::max)));
        // An index keeps what it learned in the histories that it has left.
        notes.departures().forEach(left -> left.history().ends().forEach(ends::remove));
        return new DiskHistory(
                draws,
                seats.stream().anyMatch(SeatArchive::halted),
                new Lineage.Point(mark.draw(), mark.version()),
                lastVersions,
                ends);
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
