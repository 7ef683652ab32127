package idem.cli.report;

import idem.verifier.program.Steps;
import java.util.Locale;

/** Numbers as people read them. */
public final class Units {
    private static final int BAR_WIDTH = 20;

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

    /** Draws how much of a run is done, with a space after it, or nothing if its program does not say. */
    public static String bar(Steps steps) {
        if (steps.share().isEmpty()) {
            return "";
        }
        int percent = (int) (100 * steps.share().getAsDouble());
        int filled = percent * BAR_WIDTH / 100;
        return "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "] " + percent + "% ";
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
