package idem.cli.report;

import java.util.Locale;

/** Numbers as people read them. */
public final class Units {
    private Units() {}

    public static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String cores(double cores) {
        return String.format(Locale.ROOT, "%.2f", cores);
    }

    static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    static String seconds(long ms) {
        return String.format(Locale.ROOT, "%,.1f s", ms / 1e3);
    }

    static String exactSeconds(long us) {
        return String.format(Locale.ROOT, "%,.3f", us / 1e6);
    }

    public static String bytes(long bytes) {
        return bytes < 1L << 30
                ? (bytes >> 20) + " MiB"
                : String.format(Locale.ROOT, "%,.1f GiB", (double) bytes / (1L << 30));
    }
}
