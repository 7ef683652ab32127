package idem.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a schedule. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    public long anyLong() {
        return random.nextLong();
    }

    public boolean oneIn(int odds) {
        return random.nextInt(odds) == 0;
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public long upTo(long most) {
        return random.nextLong(most + 1);
    }

    /** Draws a number whose order of magnitude is uniform. */
    public long scale(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public <T> List<T> shuffled(List<T> items) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
