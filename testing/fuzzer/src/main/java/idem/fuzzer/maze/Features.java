package idem.fuzzer.maze;

/** What one maze is like. Odds are one in so many, or 0 for never. A bit of {@code off} turns a feature off, for shrinking. */
public record Features(
        long seed,
        long off,
        int rounds,
        int burst,
        int burstOdds,
        int bulkOdds,
        int hugeOdds,
        int childOdds,
        int taskOdds,
        int waitOdds,
        int publishOdds,
        int troubleOdds,
        int forwardOdds,
        int selfOdds,
        int tableOdds,
        int passOdds,
        int kept,
        int flatReactOdds) {
    public static final int WIDE = 0;
    static final int CYCLES = 1;
    static final int WIRING = 2;
    static final int BURSTS = 3;
    static final int BULK = 4;
    static final int HUGE = 5;
    static final int CHILDREN = 6;
    static final int TASKS = 7;
    static final int WAITS = 8;
    static final int PUBLISH = 9;
    public static final int TROUBLE = 10;
    static final int FORWARD = 11;
    static final int SELF = 12;
    static final int TABLES = 13;
    static final int PASS = 14;
    static final int FLAT_REACT = 15;
    static final int GRAPH = 16;
    static final int ODD_KEYS = 17;
    static final int NESTED_SERVE = 18;
    static final int MISUSE = 19;
    static final int CALLBACKS = 20;
    static final int SPIN = 21;
    static final int ODD_CHILDREN = 22;
    static final int EXOTIC = 23;
    static final int SELF_IN_CHOICE = 24;

    /** How many features there are. */
    public static final int COUNT = 25;

    boolean on(int feature) {
        return (off >>> feature & 1) == 0;
    }

    static Features of(long seed, long off, int rounds) {
        Dice dice = new Dice(seed);
        for (int feature = 0; feature < COUNT; feature++) {
            off |= dice.oneIn(4) ? 1L << feature : 0;
        }
        int drawn = 3 + dice.below(dice.oneIn(3) ? 60 : 20);
        return new Features(
                seed,
                off,
                rounds > 0 ? rounds : drawn,
                1 << (3 + dice.below(10)),
                odds(dice, off, BURSTS, 30),
                odds(dice, off, BULK, 12),
                20 * odds(dice, off, HUGE, 20),
                2 * odds(dice, off, CHILDREN, 10),
                odds(dice, off, TASKS, 20),
                odds(dice, off, WAITS, 10),
                2 * odds(dice, off, PUBLISH, 20),
                dice.oneIn(2) ? 0 : 8 * odds(dice, off, TROUBLE, 30),
                odds(dice, off, FORWARD, 6),
                4 * odds(dice, off, SELF, 8),
                odds(dice, off, TABLES, 12),
                1 + odds(dice, off, PASS, 4),
                1 << dice.below(7),
                10 * odds(dice, off, FLAT_REACT, 30));
    }

    private static int odds(Dice dice, long off, int feature, int most) {
        int odds = 1 + dice.below(most);
        return (off >>> feature & 1) == 0 ? odds : 0;
    }
}
