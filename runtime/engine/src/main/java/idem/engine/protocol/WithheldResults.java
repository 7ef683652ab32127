package idem.engine.protocol;

/**
 * Sums up the results that the coordinator has declined to save until replays have caught up.
 *
 * @param savedThen the least {@link Direction.Withheld#savedThen} with which it declined one
 */
public record WithheldResults(long count, int savedThen) {
    public static final WithheldResults NONE = new WithheldResults(0, Integer.MAX_VALUE);

    public WithheldResults plus(WithheldResults other) {
        return new WithheldResults(count + other.count, Math.min(savedThen, other.savedThen));
    }
}
