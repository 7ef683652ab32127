package idem.cluster.index;

import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.KnownRun;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.FinishedRuns;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.InventoryPart;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.ResultLabel;
import idem.cluster.store.ResultNames;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index of one disk. A result that is sent to the disk is listed at once, as unconfirmed, and the leader confirms it before
 * any client hears of it. An {@link IndexFollower} adds what the control group has recorded of every run. Only {@link Tombstones}
 * take anything out. It is thread-safe, and blocks on the disk.
 */
public final class ResultIndex implements ResultNames {
    static final RecordCodec<IndexUpdate> UPDATES = RecordCodec.of(IndexUpdate.class);
    /** The identity in a record that only says how high runs' numbers have got. */
    static final String NO_RUN = "";

    /** A record that is no update, so that an index that was lost does not seem whole once it has grown again. */
    private static final byte[] GAP = new byte[0];

    /** Each change to the tombstones appends them all. The file is compacted once such records are one part in so many. */
    private static final int BYTES_PER_TOMBSTONE_BYTE = 8;

    static final DistinctLog ERRORS = new DistinctLog();

    private final RecordLog file;
    private final UnnamedBlobs unnamed;
    private final Predicate<SavedResult> hasCopy;
    private final Positions positions = new Positions();
    private final NamedBlobs named = new NamedBlobs();

    /** What has been labelled and synced under each name, until that is confirmed. A pack goes by its first result. */
    private final Map<ResultLabel, String> labelled = new ConcurrentHashMap<>();

    /** What is known of each run, by its identity. Unlike a position, it does not go back when the ledger has. */
    private final Map<String, Knowledge> knowledge = new ConcurrentHashMap<>();

    private final AtomicLong lastRun = new AtomicLong();
    private volatile boolean unreadable;
    private final boolean incomplete;

    private volatile Tombstones tombstones = Tombstones.NONE;
    private RunStarts starts = RunStarts.NONE;
    private volatile Set<String> startingHashes = Set.of();
    private volatile boolean hasOldHolds;

    /** Whether the file has come to have records that should go, since a compaction last began. */
    private volatile boolean hasNewGarbage;

    private long tombstoneBytes;
    private boolean hasUnwrittenTombstones;

    /** A compaction that has given up its blobs, but has yet to replace the file. */
    private @Nullable Compaction surveyed;

    /** The deleted runs whose records may have been freed in place, so that a later compaction won't find them. */
    private final Set<String> freedRuns = new HashSet<>();

    public ResultIndex(Path path) {
        this(new RecordFile(path));
    }

    public ResultIndex(RecordLog file) {
        this(file, _ -> true, new UnnamedBlobs(null));
    }

    private ResultIndex(RecordLog file, Predicate<SavedResult> hasCopy, UnnamedBlobs unnamed) {
        this.file = file;
        this.unnamed = unnamed;
        this.hasCopy = hasCopy;
        var records = new AtomicLong();
        Reading reading = Reading.oneByOne(file, update -> {
            absorb(update);
            records.incrementAndGet();
        });
        unreadable = reading.unreadable();
        incomplete = reading.damaged() || unreadable || records.get() == 0;
    }

    /**
     * Opens the index of a disk that may already hold blobs. If any of the index is lost, each of those may be a result
     * that it once named, so it goes on naming them as {@link UnnamedBlobs}.
     */
    public static ResultIndex open(Path path, DurableFiles blobs) throws IOException {
        ResultIndex index = new ResultIndex(
                new RecordFile(path),
                result -> result.chunks().stream().map(BlobRef::sha256).anyMatch(blobs::mayHave),
                new UnnamedBlobs(path));
        if (index.incomplete) {
            Set<String> found = blobs.hashes();
            boolean isBlank = index.isEmpty() && !index.unreadable;
            if (isBlank) {
                index.begin(found.isEmpty() ? UPDATES.encode(aside(numberOnly(RunListing.NO_NUMBER))) : GAP);
            }
            if (!isBlank || !found.isEmpty()) {
                index.unnamed.add(found);
                index.hasNewGarbage = true;
            }
        }
        return index;
    }

    /** Reads an index without changing it, even one that a node has open. A run may be listed in many parts. */
    public static Stream<RunListing> read(Path path) {
        return read(path, _ -> {}, _ -> {});
    }

    /** Does the same, passes on its tombstones, and says so if some of it is damaged or gave an error. */
    public static Stream<RunListing> read(Path path, Consumer<Tombstones> onTombstones, Consumer<String> onLoss) {
        return read(path, InventoryPart.WHOLE, _ -> {}, onTombstones, onLoss);
    }

    /** Does the same for a part of the results, and never holds the rest in memory together. It shows {@code onEach} every record whole. */
    public static Stream<RunListing> read(
            Path path,
            InventoryPart part,
            Consumer<IndexUpdate> onEach,
            Consumer<Tombstones> onTombstones,
            Consumer<String> onLoss) {
        Reading reading = Reading.of(new RecordFile(path), part, onEach);
        if (!reading.isWhole()) {
            onLoss.accept(path.toString());
        }
        onTombstones.accept(reading.tombstones());
        return reading.runs();
    }

    @Override
    public void label(ResultLabel label, BlobRef blob) throws IOException {
        Knowledge known = knowledge.getOrDefault(label.runIdentity(), new Knowledge());
        // A replay packs saved results anew. Naming such a pack would keep it for as long as the run.
        List<SavedResult> results = label.resultsIn(blob).stream()
                .filter(result -> !result.isPacked() || !known.isConfirmed(result.name()))
                .toList();
        var key = new ResultLabel(label.run(), label.runIdentity(), label.serial(), label.name());
        String content = blob.sha256() + label.packed().hashCode();
        // A run that waits for space offers its results again and again.
        if (!results.isEmpty() && !content.equals(labelled.get(key))) {
            keep(List.of(new RunListing(
                    label.run(), label.runIdentity(), null, null, List.of(), results, Lifecycle.of(label.serial()))));
            labelled.put(key, content);
        }
    }

    @Override
    public void confirm(long run, String runIdentity, RunSerial serial, List<SavedResult> results) throws IOException {
        List<SavedResult> news =
                knowledge.getOrDefault(runIdentity, new Knowledge()).notYetConfirmed(results);
        if (!news.isEmpty()) {
            append(aside(new RunListing(run, runIdentity, null, null, news, List.of(), Lifecycle.of(serial))));
        }
        // Another thread may have written the rest, and not yet synced it.
        file.sync();
    }

    @Override
    public boolean names(String sha256) {
        return named.contain(sha256) || unnamed.contain(sha256);
    }

    @Override
    public boolean startsRun(String sha256) {
        return startingHashes.contains(sha256);
    }

    @Override
    public boolean isReconciled() {
        return unnamed.isReconciled();
    }

    /** Has {@link #startsRun} name the blobs of some starts, until their runs are deleted. */
    public synchronized void spare(RunStarts known) {
        starts = known.only((identity, start) -> start.state() != null && !isDeleted(identity, start.serial()));
        startingHashes = starts.blobs().map(BlobRef::sha256).collect(Collectors.toSet());
    }

    public boolean isDeleted(String identity, RunSerial serial) {
        return tombstones.cover(identity, serial);
    }

    /** Returns a live view of the identities of the runs that it knows, without the deleted ones. */
    public Set<String> identities() {
        return Collections.unmodifiableSet(knowledge.keySet());
    }

    public boolean knowsEndOf(String identity) {
        return knowledge.getOrDefault(identity, new Knowledge()).hasEnd();
    }

    /** Keeps, durably, what something other than the leader says of some runs. */
    public void keep(List<RunListing> runs) throws IOException {
        for (RunListing run : runs) {
            if (!knowledge.getOrDefault(run.identity(), new Knowledge()).isRepeatedEnd(run)) {
                append(aside(run));
            }
        }
        // Another thread may have written such an end, and not yet synced it.
        if (!runs.isEmpty()) {
            file.sync();
        }
    }

    /**
     * Notes durably that a recovery has left some results out. The disk no longer counts their names as confirmed, which would
     * keep it ahead of the ledger for good. It keeps its copies, and is ahead only if it has one.
     */
    public void dispute(List<RunListing> runs) throws IOException {
        add(runs.stream()
                .map(run -> IndexUpdate.doubting(run, IndexUpdate.Doubt.DISPUTED))
                .toList());
    }

    /** Returns the highest number that a run is known to have had, or that a recovery is known to have skipped. */
    public long lastRun() {
        return lastRun.get();
    }

    /** Notes such a number durably, unless a higher one is known. */
    public void keepLastRun(long number) throws IOException {
        if (number > lastRun()) {
            keep(List.of(numberOnly(number)));
        }
    }

    /**
     * Notes durably that some runs have been deleted. Their blobs are still named until the next {@link #compact}. That follows even if
     * this fails, since they have been committed, and a full disk has no room for the note until the blobs have gone.
     */
    public void keepTombstones(Tombstones more) throws IOException {
        appendTombstones(more);
        // Another thread may have written them, and not yet synced them.
        file.sync();
    }

    /** Says whether some tombstones are all written, with any others that it knows of. */
    synchronized boolean hasWritten(Tombstones some) {
        return !hasUnwrittenTombstones && tombstones.include(some);
    }

    private synchronized void appendTombstones(Tombstones more) throws IOException {
        if (!hasWritten(more)) {
            IndexUpdate note = noting(withOldHolds(hasUnwrittenTombstones ? tombstones.plus(more) : more));
            hasUnwrittenTombstones = true;
            learn(note);
            byte[] record = UPDATES.encode(note);
            file.append(record);
            hasUnwrittenTombstones = false;
            tombstoneBytes += record.length;
            hasNewGarbage = hasNewGarbage || BYTES_PER_TOMBSTONE_BYTE * tombstoneBytes > file.length();
        }
    }

    /** Hears whether the ledger knows all that the index does, once it has nothing more to send. */
    void reconcile(boolean ledgerKnowsAll) {
        try {
            if (!unreadable && unnamed.reconcile(ledgerKnowsAll)) {
                hasNewGarbage = true;
            }
        } catch (IOException e) {
            ERRORS.report("the note beside " + file + " can't be changed: " + e);
        }
    }

    Tombstones tombstones() {
        return tombstones;
    }

    /**
     * Writes the file anew without the runs that have been deleted, and returns their identities. Only one thread may call it, and it
     * holds the others up only while it copies the last few records and renames the file. A file that gave an error is left for later,
     * and one that is damaged stays marked so.
     */
    Set<String> compact() throws IOException {
        if (hasNewGarbage) {
            surveyed = null;
            try {
                surveyed = survey();
            } finally {
                if (surveyed == null) {
                    hasNewGarbage = true;
                }
            }
        }
        Compaction compaction = surveyed;
        if (compaction == null) {
            return Set.of();
        }
        try (RecordLog.Draft draft = beginDraft(compaction)) {
            draft.append(UPDATES.encode(noting(compaction.tombstones())));
            Optional<IndexUpdate> gap = unnamed.asRecord();
            if (gap.isPresent()) {
                draft.append(UPDATES.encode(gap.get()));
            }
            if (!compaction.copyTo(draft) || !finish(compaction, draft)) {
                hasNewGarbage = true;
                return Set.of();
            }
        }
        // If this fails, the next sync tries again, and the old file is as good until then.
        syncIfPossible();
        Set<String> gone = new HashSet<>(compaction.deletedRuns());
        freedRuns.stream().filter(identity -> !knowledge.containsKey(identity)).forEach(gone::add);
        freedRuns.clear();
        return gone;
    }

    private RecordLog.Draft beginDraft(Compaction compaction) throws IOException {
        try {
            return compaction.beginDraft();
        } catch (IOException noRoom) {
            if (compaction.isAllowedBy(tombstones)) {
                freedRuns.addAll(compaction.deletedRuns());
                compaction.freeInPlace();
            }
            throw noRoom;
        }
    }

    private void syncIfPossible() {
        try {
            file.sync();
        } catch (IOException e) {
            ERRORS.report(file + " can't be synced: " + e);
        }
    }

    /** Gives up the blobs of the deleted runs. It returns null if that must be tried again. */
    private @Nullable Compaction survey() throws IOException {
        Compaction compaction = beginCompaction();
        var hasNews = new AtomicBoolean();
        // A part that could not be read before may have tombstones, or a higher number.
        boolean isRead = compaction.survey(named, note -> {
            lastRun.accumulateAndGet(note.listing().number(), Math::max);
            if (note.tombstones() != null && !compaction.tombstones().include(note.tombstones())) {
                hasNews.set(true);
                learn(note);
            }
        });
        // A tombstone should be durable before its blobs go, if the disk allows.
        syncIfPossible();
        if (!isRead || hasNews.get() || !compaction.isAllowedBy(tombstones)) {
            return null;
        }
        named.sweep(unnamed, compaction.hasFoundDamage());
        return compaction;
    }

    private synchronized Compaction beginCompaction() throws IOException {
        hasNewGarbage = false;
        tombstoneBytes = 0;
        named.beginMarking();
        return new Compaction(file, tombstones);
    }

    private synchronized boolean finish(Compaction compaction, RecordLog.Draft draft) throws IOException {
        if (!compaction.isAllowedBy(tombstones) || !compaction.catchUp(draft)) {
            return false;
        }
        draft.replaceLog();
        surveyed = null;
        if (compaction.hasFoundDamage()) {
            // The damage may have come since the positions were read, so the leader must send all again.
            positions.reset();
        }
        return true;
    }

    boolean needsCompacting() {
        return hasNewGarbage || surveyed != null;
    }

    boolean isEmpty() {
        return positions.isEmpty() && tombstones.equals(Tombstones.NONE);
    }

    Positions positions() {
        return positions;
    }

    /** Tries again to read any part that gave an error. */
    void retryUnreadable() {
        if (unreadable) {
            unreadable = Reading.oneByOne(file, this::learn).unreadable();
        }
    }

    /** Adds the holds of version 0.2.0, which only the runs' records show. */
    Tombstones tombstonesWithOldHolds() {
        return withOldHolds(tombstones);
    }

    private Tombstones withOldHolds(Tombstones some) {
        return hasOldHolds ? some.withHoldsOn(standingRuns()) : some;
    }

    private List<KnownRun> standingRuns() {
        return knowledge.entrySet().stream()
                .map(run -> run.getValue().about(run.getKey()))
                .filter(run -> !tombstones.cover(run.identity(), run.lifecycle().serial()))
                .toList();
    }

    public IndexSummary summary() {
        return summaryOf(knowledge.keySet());
    }

    /** Says as much as shows whether a ledger may know less, and names the runs that have finished only by their serials. */
    public IndexSummary briefSummary() {
        Set<String> others = new HashSet<>();
        List<RunSerial> finished = new ArrayList<>();
        knowledge.forEach(
                (identity, run) -> run.serialIfFinished().ifPresentOrElse(finished::add, () -> others.add(identity)));
        return new IndexSummary(
                summaryOf(others).known(), !unreadable, new FinishedRuns(RunSerials.NONE.plus(finished)));
    }

    IndexSummary summaryOf(Set<String> identities) {
        Map<String, IndexProgress> known = new TreeMap<>();
        for (String identity : identities) {
            Knowledge run = knowledge.get(identity);
            if (run != null) {
                known.put(identity, run.extent(hasCopy));
            }
        }
        return new IndexSummary(known, !unreadable);
    }

    boolean isUnreadable() {
        return unreadable;
    }

    void add(List<IndexUpdate> updates) throws IOException {
        for (IndexUpdate update : updates) {
            append(update);
        }
        if (!updates.isEmpty()) {
            file.sync();
        }
    }

    /** A put may arrive after its run has been cancelled and deleted. */
    private synchronized void append(IndexUpdate update) throws IOException {
        if (!tombstones.cover(update.listing())) {
            file.append(UPDATES.encode(update));
            absorb(update);
        }
    }

    private void forgetDeletedRuns() {
        knowledge.forEach((identity, run) -> {
            if (tombstones.cover(identity, run.lifecycle().serial())) {
                knowledge.remove(identity);
                positions.remove(identity);
                hasNewGarbage = true;
            }
        });
        labelled.keySet().removeIf(label -> tombstones.cover(label.runIdentity(), label.serial()));
    }

    private IndexUpdate noting(Tombstones deleted) {
        RunListing highest = numberOnly(Math.max(lastRun(), deleted.numbers().highest()));
        return new IndexUpdate(highest, IndexUpdate.Position.START, IndexUpdate.Position.START, null, deleted);
    }

    private void absorb(IndexUpdate update) {
        if (!update.listing().identity().equals(NO_RUN)) {
            positions.advance(update);
        }
        learn(update);
    }

    private synchronized void learn(IndexUpdate update) {
        if (update.tombstones() != null) {
            tombstones = tombstones.plus(update.tombstones());
            forgetDeletedRuns();
            spare(starts);
        }
        RunListing listing = update.listing();
        lastRun.accumulateAndGet(listing.number(), Math::max);
        if (update.doubt() == IndexUpdate.Doubt.UNNAMED) {
            unnamed.add(listing.blobs().map(BlobRef::sha256).toList());
        } else if (!listing.identity().equals(NO_RUN)) {
            named.add(listing);
            hasOldHolds = hasOldHolds || listing.lifecycle().hasUnnamedHold();
            if (!labelled.isEmpty()) {
                RunSerial serial = listing.lifecycle().serial();
                listing.confirmed()
                        .forEach(result -> labelled.remove(
                                new ResultLabel(listing.number(), listing.identity(), serial, result.name())));
            }
            Knowledge run = knowledge.computeIfAbsent(listing.identity(), _ -> new Knowledge());
            if (update.doubt() == IndexUpdate.Doubt.DISPUTED) {
                run.dispute(listing.unconfirmed(), hasCopy);
            } else {
                run.add(listing, !update.to().equals(IndexUpdate.Position.START));
            }
            if (listing.stop() != null && run.hasEnd()) {
                labelled.keySet().removeIf(label -> label.runIdentity().equals(listing.identity()));
            }
            positions.review(listing.identity(), run);
        }
    }

    /** Even an index with nothing to list gets a record, so one that has none, beside some blobs, was lost. */
    private void begin(byte[] record) {
        try {
            file.append(record);
            file.sync();
        } catch (IOException e) {
            ERRORS.report(file + " can't be written: " + e);
        }
    }

    private static RunListing numberOnly(long number) {
        return new RunListing(number, NO_RUN, null, null, List.of(), List.of());
    }

    private static IndexUpdate aside(RunListing listing) {
        return new IndexUpdate(listing, IndexUpdate.Position.START, IndexUpdate.Position.START);
    }
}
