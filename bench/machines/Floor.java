import java.util.Locale;

/** Prints what one sample of the main job's arithmetic costs on this machine, in nanoseconds, with no runtime around it. */
class Floor {
    private static final int SAMPLES = 10_000;
    private static final long ROUND_NS = 1_500_000_000;

    public static void main(String[] arguments) {
        double total = 0;
        double nsPerSample = 0;
        // The first round only warms the loop up.
        for (int round = 0; round < 2; round++) {
            long startNs = System.nanoTime();
            long assessments = 0;
            for (; System.nanoTime() - startNs < ROUND_NS; assessments++) {
                total += damage(0.4, mix(assessments));
            }
            nsPerSample = (double) (System.nanoTime() - startNs) / (assessments * SAMPLES);
        }
        System.out.printf(Locale.ROOT, "%.3f %s%n", nsPerSample, total);
    }

    private static double damage(double stress, long stream) {
        double sum = 0;
        for (int s = 0; s < SAMPLES; s++) {
            double t = stress * (0.5 + (mix(stream + s) >>> 11) * 0x1p-53);
            sum += (t * t) / (1 + t * t);
        }
        return sum / SAMPLES;
    }

    private static long mix(long x) {
        long z = x + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
