package idem.examples.common;

import java.util.List;

/** Chance that is a function of a seed and of all that has been stirred in since. */
public final class Dice {
    private long state;

    public Dice(long seed) {
        state = seed;
    }

    public void stir(long value) {
        state = Scramble.mix(state ^ value);
    }

    public long next() {
        state = Scramble.mix(state + 1);
        return state;
    }

    public int below(int bound) {
        return Math.floorMod(next(), bound);
    }

    /** Odds of zero mean never. */
    public boolean oneIn(int odds) {
        return odds > 0 && below(odds) == 0;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    /** Adds an item to a list, in place of a random one if the list has {@code most} already. */
    public <T> void keep(T item, List<T> kept, int most) {
        if (kept.size() < most) {
            kept.add(item);
        } else {
            kept.set(below(most), item);
        }
    }
}
