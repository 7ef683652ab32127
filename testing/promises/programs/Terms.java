package probe;

import idem.api.Publisher;
import idem.api.Wiring;

/**
 * A run's input. The seed heads every result, so that only a repeat of a run can supply a blob that it has lost.
 *
 * @param scale multiplies the length of the run
 */
record Terms(long seed, int scale) {
    static Terms in(Wiring wiring) {
        return new Terms(Kit.setting(wiring, "seed"), Kit.setting(wiring, "scale"));
    }

    /** Stirs a value into a hash, so that the order of values matters. */
    static long stir(long hash, long value) {
        long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L + 1;
        return mixed ^ (mixed >>> 29);
    }

    /** Halts the calling object, which shows in the run's report, unless a sender's next request is the one due. */
    static void requireTurn(long number, long due) {
        if (number != due) {
            throw new IllegalStateException("request " + number + " came when " + due + " was due");
        }
    }

    /** Draws a number from {@code least} to {@code most}, the same one for each use of {@code purpose}. */
    int draw(int purpose, int least, int most) {
        return least + Math.floorMod(stir(stir(seed, purpose), seed), most - least + 1);
    }

    void publish(Publisher results, String name, String text) {
        results.publish(name, "audit of seed " + seed + ", " + name + "\n" + text + "\n");
    }
}
