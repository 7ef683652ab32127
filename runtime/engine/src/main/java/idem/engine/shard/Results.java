package idem.engine.shard;

import idem.engine.ports.BlobRef;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Ordinal;
import idem.engine.protocol.Publications;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.ExecutionState;
import idem.engine.run.SavedResult;
import idem.engine.run.Taint;
import idem.engine.serving.Services;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Tracer;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The results that a shard has published and that are not yet saved. They are stored side by side, and then recorded in
 * order. Saving need not wait for a checkpoint: a replay publishes the same bytes, which is checked.
 *
 * <p>While replays catch up, the coordinator has the results that they may have influenced withheld. Pausing their objects could keep a replay from ever
 * catching up. So past a bound, only the store keeps their bytes.
 */
final class Results implements Services.ResultSink {
    /** So many results are stored and reported at a time, in so many blobs at most. */
    private static final int MOST_IN_FLIGHT = 2 * Packer.MOST_RESULTS;

    private static final int MOST_BLOBS_IN_FLIGHT = 64;

    /** A shard that has published no more than this packs nothing, so that runs with equal results share their blobs. */
    private static final int FEW_RESULTS = 64;

    /** A shard that keeps publishing lets results gather for so long after each pack, for each result that it has published. */
    private static final long GATHERING_NS_PER_RESULT = 50_000;

    private static final long LONGEST_GATHERING_NS = 200_000_000;

    /** About what a result that waits takes of the heap, beside its bytes. */
    private static final int RECORD_BYTES = 512;

    /** The shard's objects wait while more than so many results do. */
    private static final int MOST_OFFERED = 4 * MOST_IN_FLIGHT;

    private static final long LEAST_HELD_BYTES = 1 << 20;
    private static final int HELD_BYTES_PER_QUEUE_BYTE = 4;

    /** The network has a copy of one piece of a result for each other disk, until that disk answers. */
    private static final int PIECE_BYTES = 1 << 20;

    /** How long a report waits for its answer before it is sent again. */
    static final long RETRY_NS = 300_000_000;

    /** The leader asks the holders for each chunk that a report names. */
    private static final long RETRY_NS_PER_CHUNK = 1_000_000;

    /** A large report takes the leader longer, and costs it more to hear again. So this doubles with each of the first repeats. */
    private static final long RETRY_NS_PER_RESULT = 250_000;

    private static final int MOST_DOUBLINGS = 2;

    private static final System.Logger LOG = System.getLogger(Results.class.getName());

    /** A tape's name is its object's, so it can take no other result's place. */
    private static final Ordinal OF_TAPE = new Ordinal(TAPES, 0, List.of());

    private final int shard;
    private final int incarnation;
    private final Taint taint;
    private final ShardEnvironment world;
    private final Driver driver;
    private final Tracer tracer;
    private final ChunkUploader uploader;
    private final OpenResults open;
    /** These come before all that are offered. */
    private final Deque<UnsavedResult> withheld = new ArrayDeque<>();

    private final Deque<UnsavedResult> offered = new ArrayDeque<>();
    /** The objects whose patterns the coordinator has been sent. */
    private final Set<Long> toldPatterns = new HashSet<>();

    private Publications published = Publications.NONE;
    private WithheldResults withholding = WithheldResults.NONE;
    private long offeredBytes;
    private long withheldBytes;
    private long copiedBytes;
    private boolean reported;
    private int repeats;
    private long reportedNs;
    private long packedNs;
    private long retryNs = RETRY_NS;
    private volatile long savedCount;

    Results(int shard, int incarnation, Taint taint, ShardEnvironment world, Driver driver, Tracer tracer) {
        this.shard = shard;
        this.incarnation = incarnation;
        this.taint = taint;
        this.world = world;
        this.driver = driver;
        this.tracer = tracer;
        uploader = new ChunkUploader(shard, incarnation, world, driver);
        open = new OpenResults(uploader, world.tuning());
    }

    @Override
    public void append(long object, String name, byte[] piece) {
        open.append(object, name, piece);
    }

    @Override
    public void add(String name, byte[] lastPiece, Ordinal ordinal) {
        ResultContent content = open.close(ordinal.object(), name, lastPiece);
        published = published.plus(Publications.of(name, content.sha256()));
        queue(name, content, ordinal);
    }

    @Override
    public boolean isCrowded() {
        return uploader.isCrowded() || offered.size() > MOST_OFFERED;
    }

    /** Publishes the objects' tapes, if they have any. The run must have ended. */
    void publishTapes() {
        open.namesOf(TAPES).forEach(name -> add(name, new byte[0], OF_TAPE));
    }

    /** Names, for each object that has any, the first result that it has appended to and not published. */
    Map<Long, String> unpublished() {
        return open.firstByObject();
    }

    Publications published() {
        return published;
    }

    WithheldResults withholding() {
        return withholding;
    }

    int unsaved() {
        return withheld.size() + offered.size();
    }

    /** Any thread may call it. */
    long savedCount() {
        return savedCount;
    }

    /** Leaves out those that are withheld, since the run must be able to stall or end while they are. */
    int beingSaved() {
        return offered.size() + uploader.size();
    }

    boolean hasTimers() {
        return unsaved() + uploader.size() > 0;
    }

    long backlogBytes() {
        long recordBytes = (long) RECORD_BYTES * Math.max(0, offered.size() - FEW_RESULTS);
        return offeredBytes + recordBytes + copiedBytes + uploader.queuedBytes();
    }

    void saved(String last) {
        offerAgain();
        if (offered.stream().limit(MOST_IN_FLIGHT).anyMatch(result -> result.name.equals(last))) {
            UnsavedResult result;
            do {
                result = takeFirst();
            } while (!result.name.equals(last));
        }
        savedCount = published.count() - unsaved();
    }

    void withhold(Direction.Withheld answer) {
        long mostBytes = Math.max(
                LEAST_HELD_BYTES, HELD_BYTES_PER_QUEUE_BYTE * world.tuning().queueBytes());
        Set<String> alreadySaved = Set.copyOf(answer.alreadySaved());
        Set<String> fresh = Set.copyOf(answer.names());
        while (!offered.isEmpty()) {
            UnsavedResult result = offered.getFirst();
            if (alreadySaved.contains(result.name)) {
                var _ = takeFirst();
            } else if (fresh.contains(result.name) && result.content.isStored()) {
                withheld.addLast(takeFirst());
                if (withheldBytes + result.content.bytes() > mostBytes) {
                    result.content.chunks().forEach(ResultChunk::leaveToStore);
                }
                withheldBytes += result.content.bytes();
                withholding = withholding.plus(new WithheldResults(1, answer.savedThen()));
            } else {
                break;
            }
        }
        savedCount = published.count() - unsaved();
    }

    void offerAgain() {
        reported &= withheld.isEmpty();
        while (!withheld.isEmpty()) {
            offered.addFirst(withheld.removeLast());
        }
        offeredBytes += withheldBytes;
        withheldBytes = 0;
        withholding = WithheldResults.NONE;
    }

    /** Has a report that awaits its answer sent again at once. */
    void doubtReport() {
        retryNs = 0;
    }

    void kept(List<BlobRef> chunks) {
        uploader.kept(chunks);
    }

    void storeAgain(List<BlobRef> blobs) {
        world.blobs().doubtHoldersOf(blobs);
        uploader.storeAgain(blobs);
        Set<BlobRef> lacking = Set.copyOf(blobs);
        offered.stream()
                .limit(MOST_IN_FLIGHT)
                .flatMap(result -> result.content.chunks().stream())
                .filter(chunk -> chunk.isStored() && lacking.contains(chunk.blob()))
                .forEach(ResultChunk::lostCopies);
    }

    /** Stores what isn't stored, and reports what is. */
    void advance() {
        uploader.advance();
        copiedBytes = 0;
        if (unsaved() == 0) {
            return;
        }
        long nowNs = world.nanoClock().getAsLong();
        List<UnsavedResult> stored = storeFirstResults(nowNs);
        boolean overdue = nowNs - reportedNs >= retryNs;
        if (!stored.isEmpty() && (!reported || overdue)) {
            if (reported) {
                // The last report got no answer, so it may have been lost, or have met a new coordinator.
                toldPatterns.clear();
            }
            repeats = reported ? Math.min(MOST_DOUBLINGS, repeats + 1) : 0;
            reported = true;
            report(stored, nowNs);
        } else if (offered.isEmpty() && overdue) {
            report(List.of(), nowNs);
        }
    }

    void cancel() {
        uploader.cancel();
        offered.forEach(result -> result.content.chunks().forEach(ResultChunk::cancel));
    }

    void write(ImageWriter out) {
        out.writeLong(published.count());
        out.writeLong(published.digest());
        out.writeInt(unsaved());
        Stream.concat(withheld.stream(), offered.stream()).forEach(result -> {
            out.writeString(result.name);
            Packer.write(result.name, result.content, out);
        });
        open.write(out);
    }

    /** The shard's objects must have been restored. */
    void read(ImageReader in, Services services) {
        published = new Publications(in.readLong(), in.readLong());
        Map<String, ResultContent> contents = new LinkedHashMap<>();
        Map<BlobRef, ResultChunk> packs = new HashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            String name = in.readString();
            contents.put(name, Packer.read(name, in, uploader, packs));
        }
        Map<String, Ordinal> ordinals = services.ordinalsOf(List.copyOf(contents.keySet()));
        contents.forEach((name, content) -> queue(name, content, ordinals.getOrDefault(name, OF_TAPE)));
        open.read(in);
        savedCount = published.count() - unsaved();
    }

    private void queue(String name, ResultContent content, Ordinal ordinal) {
        LOG.log(Level.DEBUG, () -> "shard " + shard + " has the result " + name);
        var result = new UnsavedResult(name, content, ordinal, tracer.published(name), taint.epoch());
        offered.addLast(result);
        offeredBytes += result.content.bytes();
    }

    private UnsavedResult takeFirst() {
        UnsavedResult result = offered.removeFirst();
        offeredBytes -= result.content.bytes();
        reported = false;
        result.content.chunks().forEach(ResultChunk::stopFetching);
        return result;
    }

    /** Gets on with storing the results that are in flight, and returns those that are stored, up to the first that is not. */
    private List<UnsavedResult> storeFirstResults(long nowNs) {
        List<UnsavedResult> stored = new ArrayList<>();
        var packer = new Packer();
        ResultChunk lastBlob = null;
        int seen = 0;
        int blobs = 0;
        for (UnsavedResult result : offered) {
            ResultChunk blob = result.content.chunks().getFirst();
            if (isToBePacked(result)) {
                if (!packer.hasRoomFor(result)) {
                    storePack(packer, nowNs);
                    blobs++;
                }
                packer.add(result);
            } else {
                boolean isNewBlob = !blob.equals(lastBlob);
                lastBlob = blob;
                blobs += isNewBlob ? 1 : 0;
                if (!result.content.isStored()) {
                    if (isNewBlob) {
                        store(result, seen == 0);
                    }
                    copiedBytes +=
                            (long) world.blobs().uploadsPerResult() * Math.min(result.content.bytes(), PIECE_BYTES);
                } else if (stored.size() == seen) {
                    stored.add(result);
                }
            }
            if (++seen == MOST_IN_FLIGHT || blobs == MOST_BLOBS_IN_FLIGHT) {
                break;
            }
        }
        // A pack that has room goes on gathering while earlier results are being saved, unless results come too
        // seldom to fill it. One of those must not wait for another's put, which a silent disk may hold up.
        boolean isDue = packer.hasOnlyOne() || (!offered.isEmpty() && packer.beginsWith(offered.getFirst()));
        if (isDue && (packedNs == 0 || nowNs - packedNs >= gatheringNs())) {
            storePack(packer, nowNs);
        }
        return stored;
    }

    private boolean isToBePacked(UnsavedResult result) {
        return published.count() > FEW_RESULTS && result.ordinal.object() != TAPES && Packer.takes(result.content);
    }

    private long gatheringNs() {
        return Math.min(LONGEST_GATHERING_NS, GATHERING_NS_PER_RESULT * published.count());
    }

    private void storePack(Packer packer, long nowNs) {
        packer.seal().store(world, driver);
        packedNs = nowNs;
    }

    /** Reports only those with the first one's taint, so that none waits for a replay that has influenced only later ones. */
    private void report(List<UnsavedResult> candidates, long nowNs) {
        int firstTaint = (candidates.isEmpty() ? withheld.getFirst() : candidates.getFirst()).taint;
        List<UnsavedResult> results = candidates.stream()
                .takeWhile(result -> result.taint == firstTaint)
                .toList();
        List<SavedResult> stored = results.stream()
                .map(result -> result.content.savedAs(result.name))
                .toList();
        reportedNs = nowNs;
        retryNs = RETRY_NS
                + ((RETRY_NS_PER_RESULT * stored.size()) << repeats)
                + RETRY_NS_PER_CHUNK
                        * stored.stream()
                                .mapToLong(result -> result.laterChunks().size())
                                .sum();
        long nowUs = world.trace().clock().toUs(nowNs);
        List<ResultTrace> traces =
                results.stream().map(result -> result.trace.offeredAt(nowUs)).toList();
        Map<String, Ordinal> ordinals = new LinkedHashMap<>();
        if (incarnation != ExecutionState.FIRST_INCARNATION) {
            results.stream()
                    .filter(result -> result.ordinal.object() != TAPES)
                    .forEach(result -> ordinals.put(
                            result.name,
                            toldPatterns.add(result.ordinal.object())
                                    ? result.ordinal
                                    : result.ordinal.withoutPatterns()));
        }
        var report =
                new Report.Published(shard, incarnation, firstTaint, savedCount, stored, traces, ordinals, withholding);
        world.network().toCoordinator(report.toPacket());
    }

    /** Only the first result gets bytes back to store them again. If they are lost, only a run from the start can compute them. */
    private void store(UnsavedResult result, boolean isFirst) {
        List<ResultChunk> next = result.content.chunks().stream()
                .filter(chunk -> !chunk.isStored() && !chunk.awaitsKeeping())
                .limit(ChunkUploader.WINDOW_CHUNKS)
                .toList();
        offeredBytes -= result.content.bytes();
        for (ResultChunk chunk : next) {
            if (isFirst && chunk.needsFetching()) {
                long nowNs = world.nanoClock().getAsLong();
                if (!chunk.fetch(world, driver, nowNs) && nowNs - reportedNs >= RETRY_NS) {
                    reportedNs = nowNs;
                    world.network().toCoordinator(new Report.ResultLost(shard, incarnation).toPacket());
                }
            }
            chunk.store(world, driver);
        }
        offeredBytes += result.content.bytes();
    }
}
