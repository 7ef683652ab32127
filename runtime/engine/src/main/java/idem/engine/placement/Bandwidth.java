package idem.engine.placement;

/** Bytes a second, each way. A link carries both at once, so a shard that mostly sends fits well beside one that mostly receives. */
record Bandwidth(double out, double in) {
    static final Bandwidth NONE = new Bandwidth(0, 0);

    /** What a link is taken to carry each way for each core of its machine. Small VMs have about this, and nobody measures it. */
    private static final double BYTES_PER_CORE = 40e6;

    Bandwidth plus(Bandwidth other) {
        return new Bandwidth(out + other.out, in + other.in);
    }

    Bandwidth times(double factor) {
        return new Bandwidth(factor * out, factor * in);
    }

    /** Returns how many cores' worth of link its busier direction takes. */
    double cores() {
        return Math.max(out, in) / BYTES_PER_CORE;
    }

    /** Returns the same for the direction that is busier in the {@code other}. */
    double coresAlong(Bandwidth other) {
        return (other.out > other.in ? out : in) / BYTES_PER_CORE;
    }

    /** Returns how much the two compete for a link: the dot product of their cores' worth of each direction. */
    double overlap(Bandwidth other) {
        return (out * other.out + in * other.in) / (BYTES_PER_CORE * BYTES_PER_CORE);
    }
}
