package idem.oasis.sampling;

/** An event's sequences of uniform numbers, each of which follows from its seed and has one number for each sample. */
interface Uniforms {
    /** Begins an event, with sequence i seeded by {@code seeds[i]}. */
    void seed(int[] seeds);

    /** Copies {@code count} numbers of a sequence, from sample {@code first} on, to {@code to} from {@code at} on. */
    void read(int sequence, int first, int count, double[] to, int at);

    static Uniforms of(Sampling sampling) {
        return switch (sampling.generator()) {
            case MERSENNE_TWISTER -> new TwisterUniforms(sampling.samples(), false);
            case HYPERCUBE_ON_TWISTER -> new TwisterUniforms(sampling.samples(), true);
            case HYPERCUBE_ON_PHILOX -> new PhiloxUniforms(sampling.samples());
        };
    }
}
