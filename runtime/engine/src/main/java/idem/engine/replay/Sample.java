package idem.engine.replay;

import static java.util.Objects.requireNonNull;

import idem.engine.wire.RecordCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stretches that one node records in a moment. Each class that runs meanwhile gets the same allowance of time. It is
 * thread-safe.
 */
public final class Sample {
    /** How much work makes a stretch, and so the least of each class that is worth a sample. */
    public static final long STRETCH_NS = 4_000_000;

    private static final int STRETCHES_PER_CLASS = 256;
    private static final long ENOUGH_WORDS = 1 << 18;
    private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);

    /**
     * What a sample may take.
     *
     * @param longestCallNs a request or task that takes longer is not followed to its end
     * @param workNs how much of each class's work is enough
     * @param recordingNs for how long recording one class may keep a worker from the run
     * @param passedOver the classes that are not recorded at all
     */
    public record Limits(long longestCallNs, long workNs, long recordingNs, List<String> passedOver) {}

    /** The stretches of one class, and what it took to record them. */
    public record OfClass(String type, long overheadNs, List<Stretch> stretches) {}

    record Contents(List<OfClass> classes) {}

    private static final class Share {
        final List<Stretch> stretches = new ArrayList<>();
        final long enoughWorkNs;
        final long mostOverheadNs;
        long workNs;
        long overheadNs;
        int attempts;
        boolean isRecording;

        Share(long enoughWorkNs, long mostOverheadNs) {
            this.enoughWorkNs = enoughWorkNs;
            this.mostOverheadNs = mostOverheadNs;
        }

        boolean isSpent() {
            return workNs >= enoughWorkNs || overheadNs >= mostOverheadNs || attempts >= STRETCHES_PER_CLASS;
        }
    }

    private final LongSupplier nanoClock;
    private final Limits limits;
    private final Map<Class<?>, Share> shares = new LinkedHashMap<>();
    private long words;
    private volatile boolean isOpen = true;

    public Sample(LongSupplier nanoClock, Limits limits) {
        this.nanoClock = nanoClock;
        this.limits = limits;
    }

    public static List<OfClass> decode(byte[] encoded) {
        return CODEC.decode(encoded).classes();
    }

    /** Says whether a stretch has had its share, and should end as soon as it is between requests. */
    public static boolean isEnough(long workNs, int requestWords) {
        return workNs >= STRETCH_NS || requestWords >= ENOUGH_WORDS / 8;
    }

    public long nowNs() {
        return nanoClock.getAsLong();
    }

    public long longestCallNs() {
        return limits.longestCallNs();
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Says whether to record a stretch of this class. If so, {@link #end} must follow. */
    public synchronized boolean begin(Class<?> type) {
        Share share = shares.computeIfAbsent(
                type,
                _ -> new Share(
                        limits.workNs(), limits.passedOver().contains(type.getName()) ? 0 : limits.recordingNs()));
        if (!isOpen
                || share.isRecording
                || share.isSpent()
                || (words >= ENOUGH_WORDS && share.attempts > 0)
                || words >= 8 * ENOUGH_WORDS) {
            return false;
        }
        share.isRecording = true;
        return true;
    }

    /** Takes a stretch, or null if it could not be recorded after all. */
    public synchronized void end(Class<?> type, @Nullable Stretch stretch, long workNs, long overheadNs) {
        Share share = requireNonNull(shares.get(type));
        share.isRecording = false;
        share.workNs += workNs;
        share.overheadNs += overheadNs;
        share.attempts++;
        if (stretch != null) {
            share.stretches.add(stretch);
            words += stretch.words()
                    + stretch.reads().stream()
                            .mapToLong(read -> read.bytes().length / Integer.BYTES)
                            .sum();
        }
    }

    /** Lets no more stretches begin, and says whether all that have begun have ended. */
    public synchronized boolean close() {
        isOpen = false;
        return shares.values().stream().noneMatch(share -> share.isRecording);
    }

    /** Returns for how long recording has kept workers from the run. */
    public synchronized long overheadNs() {
        return shares.values().stream().mapToLong(share -> share.overheadNs).sum();
    }

    /** Encodes the stretches, and lets go of them. */
    public synchronized byte[] take() {
        byte[] encoded = CODEC.encode(new Contents(shares.entrySet().stream()
                .map(each ->
                        new OfClass(each.getKey().getName(), each.getValue().overheadNs, each.getValue().stretches))
                .toList()));
        shares.values().forEach(share -> share.stretches.clear());
        return encoded;
    }
}
