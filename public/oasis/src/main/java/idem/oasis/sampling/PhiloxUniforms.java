package idem.oasis.sampling;

/**
 * A Latin hypercube on Philox4x32 with seven rounds (Salmon and others, SC 2011). The key is the seed, and the counter is
 * a block's number and a tag: 0 for the offsets within the strata, and 1 for their shuffle. Any offset can be computed
 * when it is needed, so only the strata are kept.
 */
final class PhiloxUniforms implements Uniforms {
    private static final int ROUNDS = 7;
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

    /** Fills at least the words from {@code from} up to {@code to}. */
    private void generate(int key, int tag, int from, int to) {
        for (int block = from >> 2; block << 2 < to; block++) {
            long a = block;
            long b = tag;
            long c = 0;
            long d = 0;
            for (int round = 0; round < ROUNDS; round++) {
                long first = a * 0xD2511F53L;
                long second = c * 0xCD9E8D57L;
                a = (second >>> 32 ^ b ^ (key + round * 0x9E3779B9L)) & LOW;
                c = (first >>> 32 ^ d ^ round * 0xBB67AE85L) & LOW;
                b = second;
                d = first;
            }
            words[4 * block] = a;
            words[4 * block + 1] = b & LOW;
            words[4 * block + 2] = c;
            words[4 * block + 3] = d & LOW;
        }
    }
}
