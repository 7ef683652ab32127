package idem.engine.shard;

import idem.engine.ports.BlobRef;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Ordinal;
import idem.engine.protocol.Publications;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.ExecutionState;
import idem.engine.run.SavedResult;
import idem.engine.serving.Services;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Tracer;
import idem.engine.wire.RecordCodec;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results that a shard has published and that are not yet saved. They are stored side by side, and then recorded in
 * order. Saving need not wait for a checkpoint: a replay publishes the same bytes, which is checked.
 *
 * <p>While replays catch up, the coordinator has new results withheld. Pausing their objects could keep a replay from ever
 * catching up. So past a bound, only the store keeps their bytes.
 */
final class Results {
    private static final int MOST_IN_FLIGHT = 64;
    private static final long LEAST_HELD_BYTES = 1 << 20;
    private static final int HELD_BYTES_PER_QUEUE_BYTE = 4;

    /** The network has a copy of one piece of a result for each other disk, until that disk answers. */
    private static final int PIECE_BYTES = 1 << 20;

    private static final long RETRY_NS = 300_000_000;

    /** The run starts afresh if the bytes that only the store has can't be had for so long. */
    private static final long MOST_FETCH_NS = 300_000_000_000L;

    private static final RecordCodec<BlobRef> BLOBS = RecordCodec.of(BlobRef.class);
    private static final System.Logger LOG = System.getLogger(Results.class.getName());

    private final int shard;
    private final int incarnation;
    private final ShardEnvironment world;
    private final Driver driver;
    private final Tracer tracer;
    /** These come before all that are offered. */
    private final Deque<Result> withheld = new ArrayDeque<>();

    private final Deque<Result> offered = new ArrayDeque<>();
    /** The objects whose patterns the coordinator has been sent. */
    private final Set<Long> toldPatterns = new HashSet<>();

    private Publications published = Publications.NONE;
    private WithheldResults withholding = WithheldResults.NONE;
    private long offeredBytes;
    private long withheldBytes;
    private long copiedBytes;
    private boolean reported;
    private long reportedNs;
    private volatile long savedCount;

    private static final class Result {
        final String name;
        final Ordinal ordinal;
        final ResultTrace trace;

        /** Null if only the store has it. */
        byte @Nullable [] content;

        @Nullable
        CompletableFuture<BlobRef> storing;

        @Nullable
        CompletableFuture<byte[]> fetching;

        long fetchedSinceNs;

        @Nullable
        BlobRef blob;

        /** Whether too few machines still have the blob. */
        boolean lacksCopies;

        Result(String name, Ordinal ordinal, ResultTrace trace) {
            this.ordinal = ordinal;
            this.name = name;
            this.trace = trace;
        }

        int bytes() {
            return content == null ? 0 : content.length;
        }
    }

    Results(int shard, int incarnation, ShardEnvironment world, Driver driver, Tracer tracer) {
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.driver = driver;
        this.tracer = tracer;
    }

    void add(String name, byte[] content, Ordinal ordinal) {
        published = published.plus(Publications.of(name, content));
        queue(name, content, null, ordinal);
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
        return offered.size();
    }

    long backlogBytes() {
        return offeredBytes + copiedBytes;
    }

    void saved(String last) {
        offerAgain();
        if (offered.stream().limit(MOST_IN_FLIGHT).anyMatch(result -> result.name.equals(last))) {
            Result result;
            do {
                result = takeFirst();
            } while (!result.name.equals(last));
        }
        savedCount = published.count() - unsaved();
    }

    void withhold(Direction.Withheld answer) {
        long mostBytes = Math.max(
                LEAST_HELD_BYTES, HELD_BYTES_PER_QUEUE_BYTE * world.tuning().queueBytes());
        while (!offered.isEmpty()) {
            Result result = offered.getFirst();
            if (answer.alreadySaved().contains(result.name)) {
                var _ = takeFirst();
            } else if (answer.names().contains(result.name) && isStored(result)) {
                withheld.addLast(takeFirst());
                result.content = withheldBytes + result.bytes() > mostBytes ? null : result.content;
                withheldBytes += result.bytes();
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

    void storeAgain(List<BlobRef> blobs) {
        offered.stream()
                .limit(MOST_IN_FLIGHT)
                .filter(result -> isStored(result) && blobs.contains(result.blob))
                .forEach(result -> {
                    result.storing = null;
                    result.lacksCopies = true;
                });
    }

    /** Stores what isn't stored, and reports what is. */
    void advance() {
        copiedBytes = 0;
        if (unsaved() == 0) {
            return;
        }
        List<SavedResult> stored = new ArrayList<>();
        int seen = 0;
        for (Result result : offered) {
            if (isStored(result)) {
                if (stored.size() == seen) {
                    stored.add(new SavedResult(result.name, Objects.requireNonNull(result.blob)));
                }
            } else if (result.content != null && result.storing == null) {
                store(result, result.content);
            } else if (result.content == null && seen == 0) {
                fetch(result);
            }
            copiedBytes += isStored(result)
                    ? 0
                    : (long) world.blobs().uploadsPerResult() * Math.min(result.bytes(), PIECE_BYTES);
            if (++seen == MOST_IN_FLIGHT) {
                break;
            }
        }
        long nowNs = world.nanoClock().getAsLong();
        boolean overdue = nowNs - reportedNs >= RETRY_NS;
        if (!stored.isEmpty() && (!reported || overdue)) {
            if (reported) {
                // The last report got no answer, so it may have been lost, or have met a new coordinator.
                toldPatterns.clear();
            }
            reported = true;
            report(stored, nowNs);
        } else if (offered.isEmpty() && overdue) {
            report(List.of(), nowNs);
        }
    }

    void cancel() {
        offered.stream()
                .flatMap(result -> Stream.of(result.storing, result.fetching))
                .filter(Objects::nonNull)
                .forEach(operation -> operation.cancel(false));
    }

    void write(ImageWriter out) {
        out.writeLong(published.count());
        out.writeLong(published.digest());
        out.writeInt(unsaved());
        Stream.concat(withheld.stream(), offered.stream()).forEach(result -> {
            out.writeString(result.name);
            out.writeBoolean(result.content != null);
            out.writeBytes(result.content != null ? result.content : BLOBS.encode(Objects.requireNonNull(result.blob)));
        });
    }

    /** The shard's objects must have been restored. */
    void read(ImageReader in, Services services) {
        record Entry(String name, boolean isContent, byte[] bytes) {}
        published = new Publications(in.readLong(), in.readLong());
        List<Entry> entries = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            entries.add(new Entry(in.readString(), in.readBoolean(), in.readBytes()));
        }
        Map<String, Ordinal> ordinals =
                services.ordinalsOf(entries.stream().map(Entry::name).toList());
        for (Entry entry : entries) {
            queue(
                    entry.name,
                    entry.isContent ? entry.bytes : null,
                    entry.isContent ? null : BLOBS.decode(entry.bytes),
                    Objects.requireNonNull(ordinals.get(entry.name)));
        }
        savedCount = published.count() - unsaved();
    }

    private static boolean isStored(Result result) {
        return result.blob != null && !result.lacksCopies;
    }

    private void queue(String name, byte @Nullable [] content, @Nullable BlobRef blob, Ordinal ordinal) {
        LOG.log(Level.DEBUG, () -> "shard " + shard + " has the result " + name);
        var result = new Result(name, ordinal, tracer.published(name));
        result.content = content;
        result.blob = blob;
        offered.addLast(result);
        offeredBytes += result.bytes();
    }

    private Result takeFirst() {
        Result result = offered.removeFirst();
        offeredBytes -= result.bytes();
        reported = false;
        if (result.fetching != null) {
            result.fetching.cancel(false);
            result.fetching = null;
        }
        return result;
    }

    private void report(List<SavedResult> stored, long nowNs) {
        reportedNs = nowNs;
        long nowUs = world.trace().clock().toUs(nowNs);
        List<Result> results = offered.stream().limit(stored.size()).toList();
        List<ResultTrace> traces =
                results.stream().map(result -> result.trace.offeredAt(nowUs)).toList();
        Map<String, Ordinal> ordinals = new LinkedHashMap<>();
        if (incarnation != ExecutionState.FIRST_INCARNATION) {
            results.forEach(result -> ordinals.put(
                    result.name,
                    toldPatterns.add(result.ordinal.object()) ? result.ordinal : result.ordinal.withoutPatterns()));
        }
        world.network()
                .toCoordinator(
                        new Report.Published(shard, incarnation, stored, traces, ordinals, withholding).toPacket());
    }

    private void store(Result result, byte[] content) {
        result.storing = world.blobs().putResult(result.name, content);
        var _ = result.storing.whenComplete((blob, failure) -> driver.post(() -> {
            if (blob == null) {
                driver.fail("the result " + result.name + " could not be stored: " + failure.getMessage(), failure);
            }
            result.blob = blob;
            result.lacksCopies = false;
        }));
    }

    /** Gets the bytes back to store them again. If they are lost, only a run from the start can compute them. */
    private void fetch(Result result) {
        long nowNs = world.nanoClock().getAsLong();
        if (result.fetching == null) {
            result.fetchedSinceNs = nowNs;
            result.fetching = world.blobs().get(Objects.requireNonNull(result.blob));
            var _ = result.fetching.thenRun(() -> driver.post(() -> {}));
        }
        if (result.fetching.state() == Future.State.SUCCESS) {
            result.content = result.fetching.resultNow();
            result.fetching = null;
            offeredBytes += result.bytes();
            store(result, result.content);
        } else if ((result.fetching.isDone() || nowNs - result.fetchedSinceNs > MOST_FETCH_NS)
                && nowNs - reportedNs >= RETRY_NS) {
            reportedNs = nowNs;
            world.network().toCoordinator(new Report.CheckpointLost(shard, incarnation).toPacket());
        }
    }
}
