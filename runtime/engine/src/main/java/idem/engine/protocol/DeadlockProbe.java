package idem.engine.protocol;

/**
 * Goes from obstacle to obstacle, to find out whether the credit that a sender lacks can still come.
 *
 * @param earlier one that it has passed. It is replaced after each power of two of steps, so that any cycle leads back to it.
 * @param hasRoom whether the receiver's node could well bear a queue of twice the length
 * @param mayBeWrong whether it has passed a sender that another of its receivers could free
 */
public record DeadlockProbe(
        WaitForEdge.Credit lacked,
        WaitForEdge latest,
        WaitForEdge earlier,
        int steps,
        boolean hasRoom,
        boolean mayBeWrong) {
    public static DeadlockProbe into(WaitForEdge.Credit lacked) {
        return new DeadlockProbe(lacked, lacked, lacked, 0, false, false);
    }

    public DeadlockProbe withRoom() {
        return new DeadlockProbe(lacked, latest, earlier, steps, true, mayBeWrong);
    }

    public DeadlockProbe inDoubt() {
        return new DeadlockProbe(lacked, latest, earlier, steps, hasRoom, true);
    }

    public DeadlockProbe then(WaitForEdge next) {
        return new DeadlockProbe(
                lacked, next, Integer.bitCount(steps + 1) == 1 ? next : earlier, steps + 1, hasRoom, mayBeWrong);
    }
}
