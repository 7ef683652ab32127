package idem.engine.channels;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongUnaryOperator;

/**
 * The words that receivers have had from an earlier incarnation of this shard, and that its replay has yet to send.
 *
 * <p>Hashes show only that a replay has sent other words, and not that it will never send some. So each segment also has its sender's
 * {@linkplain Caller#age age}, which a replay counts in the same way. One that has grown older without sending the words has differed.
 */
public final class Arrears {
    /** The age of words that have come without one. */
    static final long UNKNOWN_AGE = 0;

    /** A replay may owe words on millions of channels, and nothing is saved before it has paid, so they are looked at in turn. */
    private static final int DEBTS_PER_REVIEW = 256;

    private record Debt(Channel channel, long position, long age) {}

    private final SendTable sends;
    private final Queue<Debt> debts = new ArrayDeque<>(0);

    Arrears(SendTable sends) {
        this.sends = sends;
    }

    public boolean isEmpty() {
        return debts.isEmpty();
    }

    /**
     * Looks at some of them, between turns.
     *
     * @param nextAge gives the least age at which an object can send again
     * @throws DivergenceException if words will never be sent
     */
    public void review(LongUnaryOperator nextAge) {
        for (int left = Math.min(debts.size(), DEBTS_PER_REVIEW); left > 0 && !debts.isEmpty(); ) {
            Debt debt = debts.remove();
            if (isOwed(debt)) {
                if (nextAge.applyAsLong(debt.channel.sender()) > debt.age) {
                    throw DivergenceException.ofFewerMessages(debt.channel);
                }
                debts.add(debt);
                left--;
            }
        }
    }

    /** Hears that a channel's words up to a mark had been sent by the time its sender had that age. */
    void hear(CatchUp.Mark mark, long age) {
        var debt = new Debt(mark.channel(), mark.position(), age);
        if (age != UNKNOWN_AGE && isOwed(debt)) {
            debts.add(debt);
        }
    }

    /** A channel to or from a child may have been forgotten, and its receiver is then told where it ended. */
    private boolean isOwed(Debt debt) {
        Outbox outbox = sends.existingOutbox(debt.channel);
        return outbox == null ? !SendTable.isCollectable(debt.channel) : outbox.written() < debt.position;
    }
}
