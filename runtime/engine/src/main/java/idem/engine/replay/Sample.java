package idem.engine.replay;

import static java.util.Objects.requireNonNull;

import idem.engine.wire.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stretches that one node records in a moment. Each class that runs meanwhile gets the same allowance of time. It is
 * thread-safe.
 */
public final class Sample {
    private static final long WORK_NS_PER_CLASS = 4_000_000;
    private static final long OVERHEAD_NS_PER_CLASS = 500_000;
    private static final int STRETCHES_PER_CLASS = 256;
    private static final long ENOUGH_WORDS = 1 << 18;
    private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);

    record Contents(List<Stretch> stretches) {}

    private static final class Share {
        long workNs;
        long overheadNs;
        int stretches;
        boolean isRecording;

        boolean isSpent() {
            return workNs >= WORK_NS_PER_CLASS
                    || overheadNs >= OVERHEAD_NS_PER_CLASS
                    || stretches >= STRETCHES_PER_CLASS;
        }
    }

    private final LongSupplier nanoClock;
    private final long longestCallNs;
    private final Map<Class<?>, Share> shares = new HashMap<>();
    private final List<Stretch> stretches = new ArrayList<>();
    private long words;
    private volatile boolean isOpen = true;

    /** A request or task that takes more than {@code longestCallNs} is not followed to its end. */
    public Sample(LongSupplier nanoClock, long longestCallNs) {
        this.nanoClock = nanoClock;
        this.longestCallNs = longestCallNs;
    }

    public static List<Stretch> decode(byte[] encoded) {
        return CODEC.decode(encoded).stretches();
    }

    /** Says whether a stretch has had its share, and should end as soon as it is between requests. */
    public static boolean isEnough(long workNs, int requestWords) {
        return workNs >= WORK_NS_PER_CLASS || requestWords >= ENOUGH_WORDS / 8;
    }

    public long nowNs() {
        return nanoClock.getAsLong();
    }

    public long longestCallNs() {
        return longestCallNs;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Says whether to record a stretch of this class. If so, {@link #end} must follow. */
    public synchronized boolean begin(Class<?> type) {
        Share share = shares.computeIfAbsent(type, _ -> new Share());
        if (!isOpen
                || share.isRecording
                || share.isSpent()
                || (words >= ENOUGH_WORDS && share.stretches > 0)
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
        share.stretches++;
        if (stretch != null) {
            stretches.add(stretch);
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
        byte[] encoded = CODEC.encode(new Contents(stretches));
        stretches.clear();
        return encoded;
    }
}
