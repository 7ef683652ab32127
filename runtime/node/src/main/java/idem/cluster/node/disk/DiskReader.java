package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.OfflineVoterReader;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.KnownRun;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.InventoryPart;
import idem.cluster.protocol.ResultPlaces;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.Folders;
import idem.cluster.transport.BadSetupException;
import idem.cluster.upgrade.Importer;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a data folder without locking or changing it, whether or not a node is running on it. */
public record DiskReader(Path root) {
    private static final int HEAP_PER_INDEX_BYTE = 64;
    private static final int MOST_PARTS = 16;

    public boolean isDataFolder() {
        return Stream.of(DataFolder.indexIn(root), DataFolder.controlIn(root), DataFolder.blobsIn(root))
                .anyMatch(Files::exists);
    }

    /** Returns a hash of the id of the folder's cluster, unless that is lost. */
    public OptionalInt cluster() throws IOException {
        return FolderFormat.of(root) < Importer.TAGGED ? Importer.read(root).cluster() : DataFolder.clusterOf(root);
    }

    public DiskContents contents() throws IOException {
        return contents(InventoryPart.WHOLE);
    }

    /** Cuts the contents into parts that each take little of a heap. Every part costs a reading of all the files. */
    public InventoryPart firstPartFor(long heapBytes) {
        return new InventoryPart(
                0,
                Math.clamp(
                        Math.ceilDiv(DataFolder.indexIn(root).toFile().length(), heapBytes / HEAP_PER_INDEX_BYTE),
                        1,
                        MOST_PARTS));
    }

    public DiskContents contents(InventoryPart part) throws IOException {
        FolderFormat.require(root);
        if (FolderFormat.of(root) < Importer.TAGGED) {
            return contentsOfOldFolder(part);
        }
        if (Importer.isUnfinished(root)) {
            throw new BadSetupException(
                    root + " is being imported into this build's format; start its node, which finishes that");
        }
        return contents(this, part, new ArrayList<>());
    }

    /** Imports the records into a scratch folder, and reads those. */
    private DiskContents contentsOfOldFolder(InventoryPart part) throws IOException {
        Importer old = Importer.read(root);
        Path scratch = Files.createTempDirectory("idem-import");
        try {
            old.writeTo(scratch);
            List<String> unreadable = new ArrayList<>(old.failures());
            unreadable.addAll(old.damaged());
            DiskContents contents = new DiskReader(scratch).contents(this, part, unreadable);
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
    private DiskContents contents(DiskReader blobs, InventoryPart part, List<String> unreadable) {
        var places = new ResultPlaces();
        List<OfflineVoterReader> replicas = OfflineVoterReader.readAll(DataFolder.controlIn(root), run -> {
            places.note(run, 0, part);
            return part.of(run);
        });
        replicas.forEach(replica -> unreadable.addAll(replica.unreadable()));
        List<Tombstones> deleted = new ArrayList<>();
        // The index comes after the replicas, whose runs may be moving into it.
        List<RunListing> indexed = ResultIndex.read(
                        DataFolder.indexIn(root),
                        part,
                        update -> places.note(update, part),
                        deleted::add,
                        unreadable::add)
                .toList();
        List<RunListing> runs = RunListing.gatherByRun(
                Stream.concat(replicas.stream().flatMap(replica -> replica.runs().stream()), indexed.stream()));
        // A log may have a tombstone that has yet to reach the index, and to meet a hold there.
        Set<String> standing = indexed.stream()
                .filter(run -> !deleted.getFirst().cover(run))
                .map(RunListing::identity)
                .collect(Collectors.toSet());
        List<KnownRun> known = runs.stream()
                .filter(run -> standing.contains(run.identity()))
                .map(KnownRun::of)
                .toList();
        return new DiskContents(
                runs,
                places,
                new StartsFile(root).readWith(replicas),
                replicas.stream()
                        .map(OfflineVoterReader::tombstones)
                        .reduce(deleted.getFirst(), Tombstones::plus)
                        .withHoldsOn(known),
                blobs.hashes(unreadable).stream().filter(part::has).collect(Collectors.toSet()),
                replicas.stream()
                        .flatMap(replica -> replica.nodes().stream())
                        .distinct()
                        .toList(),
                DiskContents.mayVoteByAnyOf(replicas.stream().map(OfflineVoterReader::mayVote)),
                replicas.stream().mapToLong(OfflineVoterReader::lastRun).max().orElse(0),
                replicas.stream()
                        .mapToLong(OfflineVoterReader::recoveredAtMs)
                        .max()
                        .orElse(0),
                unreadable);
    }

    /** Returns those of some hashes for which the folder has a copy with the right bytes. */
    public List<String> intact(List<String> hashes) {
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

    private DurableFiles copies() {
        return new DurableFiles(DataFolder.blobsIn(root));
    }
}
