package idem.engine.protocol;

/**
 * Goes from obstacle to obstacle, to find out whether the credit that a sender lacks can still come.
 *
 * @param earlier one that it has passed. It is replaced after each power of two of steps, so that any cycle leads back to it.
 */
public record DeadlockProbe(WaitForEdge.Credit lacked, WaitForEdge latest, WaitForEdge earlier, int steps) {
    public static DeadlockProbe into(WaitForEdge.Credit lacked) {
        return new DeadlockProbe(lacked, lacked, lacked, 0);
    }

    public DeadlockProbe then(WaitForEdge next) {
        return new DeadlockProbe(lacked, next, Integer.bitCount(steps + 1) == 1 ? next : earlier, steps + 1);
    }
}
