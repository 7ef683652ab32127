package idem.oasis.sampling;

/**
 * A Latin hypercube on Philox4x32 with seven rounds (Salmon and others, SC 2011). The key is the seed, and the counter is
 * a block's number and a tag: 0 for the offsets within the strata, and 1 for their shuffle. Any offset can be computed
 * when it is needed, so only the strata are kept.
 */
final class PhiloxUniforms implements Uniforms {
    private static final int OFFSETS = 0;
    private static final int SHUFFLE = 1;
    private static final long LOW = 0xffffffffL;

    private final int samples;
    private final long[] words;
    private int[] keys = new int[0];
    private char[] strata = new char[0];

    PhiloxUniforms(int samples) {
        this.samples = samples;
        words = new long[samples + 4];
    }

    @Override
    public void seed(int[] seeds) {
        keys = seeds;
        if (strata.length < Math.multiplyExact(seeds.length, samples)) {
            strata = new char[seeds.length * samples];
        }
        for (int sequence = 0; sequence < seeds.length; sequence++) {
            shuffle(seeds[sequence], sequence * samples);
        }
    }

    @Override
    public void read(int sequence, int first, int count, double[] to, int at) {
        generate(keys[sequence], OFFSETS, first, first + count);
        int start = sequence * samples;
        double stratumWidth = 1.0 / samples;
        for (int sample = first; sample < first + count; sample++) {
            to[at + sample - first] = (strata[start + sample] + 1 - (double) words[sample] * 0x1p-32) * stratumWidth;
        }
    }

    private void shuffle(int key, int start) {
        for (int sample = 0; sample < samples; sample++) {
            strata[start + sample] = (char) sample;
        }
        generate(key, SHUFFLE, 0, samples - 1);
        for (int last = samples - 1; last > 0; last--) {
            int other = start + (int) ((words[samples - 1 - last] * (last + 1)) >>> 32);
            char stratum = strata[start + last];
            strata[start + last] = strata[other];
            strata[other] = stratum;
        }
    }

    /**
     * Fills at least the words from {@code from} up to {@code to}. The counter's four words are kept in two longs, and the
     * rounds are written out, since in Idem each turn of a loop checks whether to suspend.
     */
    private void generate(int key, int tag, int from, int to) {
        for (int block = from >> 2; block << 2 < to; block++) {
            long left0 = (long) block << 32 | tag;
            long right0 = 0;
            long left1 = left(left0, right0, key, 0);
            long right1 = right(left0, right0, 0);
            long left2 = left(left1, right1, key, 1);
            long right2 = right(left1, right1, 1);
            long left3 = left(left2, right2, key, 2);
            long right3 = right(left2, right2, 2);
            long left4 = left(left3, right3, key, 3);
            long right4 = right(left3, right3, 3);
            long left5 = left(left4, right4, key, 4);
            long right5 = right(left4, right4, 4);
            long left6 = left(left5, right5, key, 5);
            long right6 = right(left5, right5, 5);
            long left7 = left(left6, right6, key, 6);
            long right7 = right(left6, right6, 6);
            words[4 * block] = left7 >>> 32;
            words[4 * block + 1] = left7 & LOW;
            words[4 * block + 2] = right7 >>> 32;
            words[4 * block + 3] = right7 & LOW;
        }
    }

    private static long left(long left, long right, int key, int round) {
        return ((right >>> 32) * 0xCD9E8D57L) ^ ((left ^ (key + round * 0x9E3779B9L)) << 32);
    }

    private static long right(long left, long right, int round) {
        return ((left >>> 32) * 0xD2511F53L) ^ ((right ^ (round * 0xBB67AE85L)) << 32);
    }
}
