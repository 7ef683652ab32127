package idem.cluster.speed;

import java.time.Duration;
import java.util.Optional;

/** Turns a machine's readings into its {@link Steal}, and decides when the leader should hear of that. */
final class StealMeter {
    static final Duration READING_GAP = Duration.ofSeconds(2);

    /** The estimate rises within seconds, and falls in about twenty. A machine that has lost its shards has little to steal, but is no better. */
    private static final double RISE = 0.4;

    private static final double FALL = 0.1;

    /** A machine is saturated from the first share of idle time, and until the second. */
    private static final double LEAST_IDLE = 0.1;

    private static final double AMPLE_IDLE = 0.25;

    /** A change is news if it is both so large, and so large a part of what the leader last heard. */
    private static final int LEAST_NEWS_PERMILLE = 10;

    private static final double LEAST_NEWS_SHARE = 0.25;

    private static final double LEAST_NEWS_OF_WAKE_UPS = 0.2;

    /** A report may have been lost. */
    private static final int READINGS_PER_REPEAT = 16;

    private CpuTimes last;
    private double stolen;
    private double idle = 1;
    private boolean isSaturated;
    private Steal reported = Steal.NONE;
    private int readingsSinceReport;

    StealMeter(CpuTimes first) {
        last = first;
    }

    /** Returns what to tell the leader, if anything. */
    Optional<Steal> read(CpuTimes now, long wakeUpNs) {
        double total = (double) Math.max(1, now.total() - last.total());
        // Some kernels' counts jump when the machine is migrated.
        double latest = Math.clamp((double) (now.stolen() - last.stolen()) / total, 0, 1);
        stolen += (latest - stolen) * (latest > stolen ? RISE : FALL);
        idle += (Math.clamp((double) (now.idle() - last.idle()) / total, 0, 1) - idle) * RISE;
        isSaturated = idle < (isSaturated ? AMPLE_IDLE : LEAST_IDLE);
        last = now;
        var steal = new Steal((int) (1_000 * stolen), isSaturated, wakeUpNs);
        boolean isNews = isSaturated != reported.isSaturated()
                || (double) Math.abs(wakeUpNs - reported.wakeUpNs())
                        > LEAST_NEWS_OF_WAKE_UPS * (double) reported.wakeUpNs()
                || Math.abs(steal.permille() - reported.permille())
                        >= Math.max(LEAST_NEWS_PERMILLE, LEAST_NEWS_SHARE * reported.permille());
        if (!isNews && (reported.equals(Steal.NONE) || ++readingsSinceReport < READINGS_PER_REPEAT)) {
            return Optional.empty();
        }
        readingsSinceReport = 0;
        reported = steal;
        return Optional.of(steal);
    }

    /** Hears of a new leader, which knows nothing. */
    void forgetReports() {
        reported = Steal.NONE;
    }
}
