package idem.engine.protocol;

/**
 * Goes from obstacle to obstacle, to find out whether the credit that a sender lacks can still come.
 *
 * @param earlier one that it has passed. It is replaced after each power of two of steps, so that any cycle leads back to it.
 */
public record Inquiry(Obstacle.Credit lacked, Obstacle latest, Obstacle earlier, int steps) {
    public static Inquiry into(Obstacle.Credit lacked) {
        return new Inquiry(lacked, lacked, lacked, 0);
    }

    public Inquiry then(Obstacle next) {
        return new Inquiry(lacked, next, Integer.bitCount(steps + 1) == 1 ? next : earlier, steps + 1);
    }
}
