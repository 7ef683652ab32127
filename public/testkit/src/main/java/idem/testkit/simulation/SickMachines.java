package idem.testkit.simulation;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says which machines of a cluster are sick, and when. It is the one definition, which every harness follows.
 *
 * <p>One machine in a hundred, and at least two, are <i>chronic</i>: they run for a twentieth of the time, from before their nodes
 * start. From the submission on, as many others run for a tenth of the time, and a new set takes their place every ten seconds. A
 * machine keeps its sickness when its node restarts.
 */
public final class SickMachines {
    /** In a smaller cluster, one set could not give way to another. */
    public static final int LEAST_MACHINES = 6;

    /** How long each set is sick. */
    public static final Duration SPELL = Duration.ofSeconds(10);

    /** A sick machine runs once in every period, for its share of that. */
    public static final Duration PERIOD = Duration.ofMillis(50);

    /** Stands for any time before the submission. */
    public static final int BEFORE_SUBMISSION = -1;

    private static final int MACHINES_PER_CHRONIC = 100;
    private static final int LEAST_CHRONIC = 2;
    private static final int CHRONIC_SLOWDOWN = 20;
    private static final int PASSING_SLOWDOWN = 10;

    /** Each machine's place in a random order. The first places are chronic, and the sets go round the others. */
    private final List<Integer> places;

    private final int setSize;

    public SickMachines(int machines, long seed) {
        if (machines < LEAST_MACHINES) {
            throw new IllegalArgumentException(
                    "sick machines need a cluster of at least " + LEAST_MACHINES + ", and this has " + machines);
        }
        places = new Dice(seed).shuffled(IntStream.range(0, machines).boxed().toList());
        setSize = Math.max(LEAST_CHRONIC, machines / MACHINES_PER_CHRONIC);
    }

    public int machines() {
        return places.size();
    }

    /** Counts the spells after which the sets have all come round, and repeat. */
    public int spellsInCycle() {
        return machines() - setSize;
    }

    /**
     * Returns how many times as long as usual everything takes on a machine, which is 1 if it is well.
     *
     * @param spell how many whole spells have passed since the submission, or {@link #BEFORE_SUBMISSION}
     */
    public int slowdown(int machine, long spell) {
        int place = places.get(machine) - setSize;
        if (place < 0) {
            return CHRONIC_SLOWDOWN;
        }
        boolean isInSet = spell >= 0 && Math.floorMod(place - spell * setSize, machines() - setSize) < setSize;
        return isInSet ? PASSING_SLOWDOWN : 1;
    }
}
