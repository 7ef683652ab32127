package idem.engine.shard;

import idem.engine.channels.CatchUp;
import idem.engine.ports.BlobRef;
import idem.engine.protocol.Ordinal;
import idem.engine.protocol.Publications;
import idem.engine.protocol.Report;
import idem.engine.run.Course;
import idem.engine.run.SavedResult;
import idem.engine.serving.Services;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Tracer;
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
import org.jspecify.annotations.Nullable;

/**
 * The results that a shard has published and that are not yet saved. They are stored side by side, and then recorded in
 * order. Saving need not wait for a checkpoint: a replay publishes the same bytes, which is checked. It
 * does wait for a replay to {@link CatchUp}.
 */
final class Results {
    private static final int MOST_IN_FLIGHT = 64;
    private static final long LEAST_HELD_BYTES = 1 << 20;
    private static final int HELD_BYTES_PER_QUEUE_BYTE = 4;
    private static final long RETRY_NS = 300_000_000;
    private static final System.Logger LOG = System.getLogger(Results.class.getName());

    private final int shard;
    private final int incarnation;
    private final Surroundings world;
    private final Driver driver;
    private final Tracer tracer;
    private final CatchUp catchUp;
    private final Deque<Result> unsaved = new ArrayDeque<>();
    /** The objects whose patterns the coordinator has been sent. */
    private final Set<Long> toldPatterns = new HashSet<>();

    private Publications published = Publications.NONE;
    private long bytes;
    private boolean reported;
    private long reportedNs;

    private static final class Result {
        final String name;
        final byte[] content;
        final Ordinal ordinal;
        final ResultTrace trace;

        @Nullable
        CompletableFuture<BlobRef> storing;

        @Nullable
        BlobRef blob;

        Result(String name, byte[] content, Ordinal ordinal, ResultTrace trace) {
            this.ordinal = ordinal;
            this.name = name;
            this.content = content;
            this.trace = trace;
        }
    }

    Results(int shard, int incarnation, Surroundings world, Driver driver, Tracer tracer, CatchUp catchUp) {
        this.catchUp = catchUp;
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.driver = driver;
        this.tracer = tracer;
    }

    void add(String name, byte[] content, Ordinal ordinal) {
        published = published.plus(Publications.of(name, content));
        queue(name, content, ordinal);
    }

    Publications published() {
        return published;
    }

    int unsaved() {
        return unsaved.size();
    }

    /** Leaves out those that wait for the replay, since the run must be able to stall or end while they do. */
    int beingSaved() {
        return areHeld() ? 0 : unsaved.size();
    }

    /** Objects that were paused for the sake of those would never catch up. */
    long backlogBytes() {
        return areHeld() ? 0 : bytes;
    }

    void saved(String last) {
        if (unsaved.stream().limit(MOST_IN_FLIGHT).anyMatch(result -> result.name.equals(last))) {
            Result result;
            do {
                result = unsaved.removeFirst();
                bytes -= result.content.length;
            } while (!result.name.equals(last));
            reported = false;
        }
    }

    void storeAgain(List<BlobRef> blobs) {
        unsaved.stream()
                .limit(MOST_IN_FLIGHT)
                .filter(result -> result.blob != null && blobs.contains(result.blob))
                .forEach(result -> {
                    result.storing = null;
                    result.blob = null;
                });
    }

    /** Stores what isn't stored, and reports what is. */
    void advance() {
        if (unsaved.isEmpty()) {
            return;
        }
        List<SavedResult> stored = new ArrayList<>();
        int seen = 0;
        for (Result result : unsaved) {
            if (result.storing == null) {
                store(result);
            } else if (result.blob != null && stored.size() == seen) {
                stored.add(new SavedResult(result.name, result.blob));
            }
            if (++seen == MOST_IN_FLIGHT) {
                break;
            }
        }
        long nowNs = world.nanoClock().getAsLong();
        if (!stored.isEmpty() && !areHeld() && (!reported || nowNs - reportedNs >= RETRY_NS)) {
            if (reported) {
                // The last report got no answer, so it may have been lost, or have met a new coordinator.
                toldPatterns.clear();
            }
            reported = true;
            reportedNs = nowNs;
            long nowUs = world.trace().clock().toUs(nowNs);
            List<ResultTrace> traces = unsaved.stream()
                    .limit(stored.size())
                    .map(result -> result.trace.offeredAt(nowUs))
                    .toList();
            Map<String, Ordinal> ordinals = new LinkedHashMap<>();
            if (incarnation != Course.FIRST_INCARNATION) {
                unsaved.stream()
                        .limit(stored.size())
                        .forEach(result -> ordinals.put(
                                result.name,
                                toldPatterns.add(result.ordinal.object())
                                        ? result.ordinal
                                        : result.ordinal.withoutPatterns()));
            }
            world.network()
                    .toCoordinator(new Report.Published(shard, incarnation, stored, traces, ordinals).toPacket());
        }
    }

    void cancel() {
        for (Result result : unsaved) {
            if (result.storing != null) {
                result.storing.cancel(false);
            }
        }
    }

    void write(ImageWriter out) {
        out.writeLong(published.count());
        out.writeLong(published.digest());
        out.writeInt(unsaved.size());
        for (Result result : unsaved) {
            out.writeString(result.name);
            out.writeBytes(result.content);
        }
    }

    /** The shard's objects must have been restored. */
    void read(ImageReader in, Services services) {
        published = new Publications(in.readLong(), in.readLong());
        Map<String, byte[]> contents = new LinkedHashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            contents.put(in.readString(), in.readBytes());
        }
        Map<String, Ordinal> ordinals = services.ordinalsOf(List.copyOf(contents.keySet()));
        contents.forEach((name, content) -> queue(name, content, Objects.requireNonNull(ordinals.get(name))));
    }

    /** A long replay may publish more than the heap holds. The oldest then go, which are the likeliest to be saved already. */
    private boolean areHeld() {
        long mostBytes = Math.max(
                LEAST_HELD_BYTES, HELD_BYTES_PER_QUEUE_BYTE * world.tuning().queueBytes());
        return catchUp.hasDiverged() || (!catchUp.isDone() && bytes <= mostBytes);
    }

    private void queue(String name, byte[] content, Ordinal ordinal) {
        LOG.log(Level.DEBUG, () -> "shard " + shard + " has the result " + name);
        unsaved.addLast(new Result(name, content, ordinal, tracer.published(name)));
        bytes += content.length;
    }

    private void store(Result result) {
        result.storing = world.blobs().putResult(result.name, result.content);
        var _ = result.storing.whenComplete((blob, failure) -> driver.post(() -> {
            if (blob == null) {
                driver.fail("the result " + result.name + " could not be stored: " + failure.getMessage(), failure);
            }
            result.blob = blob;
        }));
    }
}
