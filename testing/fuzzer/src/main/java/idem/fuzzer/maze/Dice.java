package idem.fuzzer.maze;

/** A generator of random numbers, into which an object stirs all that it is sent, so that any difference spreads. */
final class Dice {
    private long state;

    Dice(long seed) {
        state = mix(seed);
    }

    static long mix(long x) {
        long z = x + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    long next() {
        state = mix(state);
        return state;
    }

    void stir(long x) {
        state = mix(state ^ x);
    }

    void stir(RuntimeException caught) {
        stir(String.valueOf(caught.getMessage()).hashCode());
    }

    int below(int bound) {
        return (int) ((next() >>> 1) % bound);
    }

    /** Never, if the odds are 0. */
    boolean oneIn(int odds) {
        return odds > 0 && below(odds) == 0;
    }
}
