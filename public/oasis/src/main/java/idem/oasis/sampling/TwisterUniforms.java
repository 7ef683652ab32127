package idem.oasis.sampling;

/**
 * Matsumoto and Nishimura's MT19937, with doubles and shuffles made from its words as NumPy's legacy generator makes them.
 * A Latin hypercube takes a sequence's numbers as offsets within strata, which it then shuffles.
 */
final class TwisterUniforms implements Uniforms {
    private static final int WORDS = 624;
    private static final int MIDDLE = 397;

    private final int samples;
    private final boolean stratified;
    private final int[] state = new int[WORDS];
    private final int[] strata;
    private double[] numbers = new double[0];
    private int next;

    TwisterUniforms(int samples, boolean stratified) {
        this.samples = samples;
        this.stratified = stratified;
        strata = new int[samples];
    }

    @Override
    public void seed(int[] seeds) {
        if (numbers.length < Math.multiplyExact(seeds.length, samples)) {
            numbers = new double[seeds.length * samples];
        }
        for (int sequence = 0; sequence < seeds.length; sequence++) {
            restart(seeds[sequence]);
            int start = sequence * samples;
            for (int sample = 0; sample < samples; sample++) {
                long high = Integer.toUnsignedLong(word()) >>> 5;
                numbers[start + sample] = (double) (high << 26 | word() >>> 6) * 0x1p-53;
            }
            if (stratified) {
                stratify(start);
            }
        }
    }

    @Override
    public void read(int sequence, int first, int count, double[] to, int at) {
        System.arraycopy(numbers, sequence * samples + first, to, at, count);
    }

    private void stratify(int start) {
        for (int sample = 0; sample < samples; sample++) {
            strata[sample] = sample + 1;
        }
        for (int last = samples - 1; last > 0; last--) {
            int mask = -1 >>> Integer.numberOfLeadingZeros(last);
            int other;
            do {
                other = word() & mask;
            } while (other > last);
            int stratum = strata[last];
            strata[last] = strata[other];
            strata[other] = stratum;
        }
        for (int sample = 0; sample < samples; sample++) {
            numbers[start + sample] = (strata[sample] - numbers[start + sample]) / samples;
        }
    }

    private void restart(int seed) {
        int word = seed;
        for (int i = 0; i < WORDS; i++) {
            state[i] = word;
            word = 1812433253 * (word ^ word >>> 30) + i + 1;
        }
        next = 0;
    }

    /** Twists one word at a time, since most sequences need only a few. */
    private int word() {
        int after = next + 1 == WORDS ? 0 : next + 1;
        int joined = (state[next] & 0x80000000) | (state[after] & 0x7fffffff);
        int word = state[(next + MIDDLE) % WORDS] ^ joined >>> 1 ^ (-(joined & 1) & 0x9908b0df);
        state[next] = word;
        next = after;
        word ^= word >>> 11;
        word ^= word << 7 & 0x9d2c5680;
        word ^= word << 15 & 0xefc60000;
        return word ^ word >>> 18;
    }
}
