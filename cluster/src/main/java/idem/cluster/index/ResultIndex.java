package idem.cluster.index;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.cluster.store.ResultLabel;
import idem.cluster.store.ResultNames;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of one disk. A result that is sent to the disk is listed at once, as unconfirmed, and an {@link
 * IndexFollower} adds what the control group has recorded of every run. Nothing is ever taken out. It is thread-safe,
 * and blocks on the disk.
 */
public final class ResultIndex implements ResultNames {
    private static final RecordCodec<IndexUpdate> UPDATES = RecordCodec.of(IndexUpdate.class);
    private static final Logger LOG = LoggerFactory.getLogger(ResultIndex.class);

    private final RecordLog file;
    private final Map<String, IndexUpdate.Position> positions = new ConcurrentHashMap<>();
    private final Set<String> hashes = ConcurrentHashMap.newKeySet();
    private final Set<RunListing> labelled = ConcurrentHashMap.newKeySet();

    public ResultIndex(Path path) {
        this(new RecordFile(path));
    }

    public ResultIndex(RecordLog file) {
        this.file = file;
        updatesIn(file).forEach(this::absorb);
    }

    /** Reads an index without changing it, even one that a node has open. A run may be listed in many parts. */
    public static Stream<RunListing> read(Path path) {
        return updatesIn(new RecordFile(path)).stream().map(IndexUpdate::listing);
    }

    /** Says whether there is an index, all of whose sound records this build can decode. */
    public static boolean isInThisFormat(Path path) throws IOException {
        try {
            new RecordFile(path).readAll().forEach(UPDATES::decode);
            return Files.exists(path);
        } catch (MalformedException another) {
            return false;
        }
    }

    @Override
    public void label(ResultLabel label, BlobRef blob) throws IOException {
        List<SavedResult> result = List.of(new SavedResult(label.name(), blob));
        RunListing listing = new RunListing(label.run(), label.runIdentity(), null, null, List.of(), result);
        // A run that waits for space offers its results again and again.
        if (!labelled.contains(listing)) {
            keep(List.of(listing));
            labelled.add(listing);
        }
    }

    @Override
    public boolean names(String sha256) {
        return hashes.contains(sha256);
    }

    /** Keeps, durably, what something other than the leader says of some runs. */
    public void keep(List<RunListing> runs) throws IOException {
        add(runs.stream().map(ResultIndex::aside).toList());
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    /** Says how much of each run, by its identity, has come from the leader without a gap. */
    Map<String, IndexUpdate.Position> positions() {
        return new TreeMap<>(positions);
    }

    void add(List<IndexUpdate> updates) throws IOException {
        for (IndexUpdate update : updates) {
            append(update);
        }
        if (!updates.isEmpty()) {
            file.sync();
        }
    }

    private void append(IndexUpdate update) throws IOException {
        file.append(UPDATES.encode(update));
        absorb(update);
    }

    /** An update that follows a damaged one does not count towards the position, so the leader sends both again. */
    private void absorb(IndexUpdate update) {
        positions.compute(update.listing().identity(), (_, held) -> {
            boolean afresh = update.from().equals(IndexUpdate.Position.START)
                    && !update.to().equals(update.from());
            return afresh || update.from().equals(held)
                    ? update.to()
                    : Objects.requireNonNullElse(held, IndexUpdate.Position.START);
        });
        update.listing().blobs().forEach(blob -> hashes.add(blob.sha256()));
    }

    private static IndexUpdate aside(RunListing listing) {
        return new IndexUpdate(listing, IndexUpdate.Position.START, IndexUpdate.Position.START);
    }

    private static List<IndexUpdate> updatesIn(RecordLog file) {
        try {
            return file.readAll().stream().map(UPDATES::decode).toList();
        } catch (IOException | MalformedException e) {
            LOG.warn("{} can't be read, and counts as empty: {}", file, e.toString());
            return List.of();
        }
    }
}
