package idem.oasis.financial;

/** A loss, with what the terms below have done to it, which a minimum or a maximum deductible has to know. */
final class Balance {
    double loss;
    double deducted;

    /** What limits have cut off. */
    double overLimit;

    /** How much of what was deducted could be given back before a limit is reached. */
    double underLimit;

    void set(double newLoss, double newDeducted, double newOverLimit, double newUnderLimit) {
        loss = newLoss;
        deducted = newDeducted;
        overLimit = newOverLimit;
        underLimit = newUnderLimit;
    }

    void set(Balance other) {
        set(other.loss, other.deducted, other.overLimit, other.underLimit);
    }

    void add(Balance other) {
        set(loss + other.loss, deducted + other.deducted, overLimit + other.overLimit, underLimit + other.underLimit);
    }

    /** Takes a deductible, but keeps the total of all that are taken between two bounds. */
    void deduct(double amount, double leastTotal, double mostTotal) {
        if (deducted > mostTotal) {
            double excess = deducted - mostTotal;
            double returned = Math.min(excess, underLimit);
            set(loss + returned, mostTotal, overLimit + excess - returned, underLimit - returned);
        } else if (deducted + amount > mostTotal) {
            take(mostTotal - deducted);
        } else if (deducted + amount < leastTotal) {
            take(amount);
            // What a limit has cut off already would have been lost anyway, so it is the first to make up the minimum.
            double absorbed = Math.min(leastTotal - deducted, overLimit);
            overLimit -= absorbed;
            deducted += absorbed;
            take(leastTotal - deducted);
        } else {
            take(amount);
        }
    }

    /** Takes the most that may be given back if the loss is within the limit. */
    void limit(double limit, double room) {
        if (loss > limit) {
            set(limit, deducted, overLimit + loss - limit, 0);
        } else if (underLimit > room) {
            underLimit = room;
        }
    }

    private void take(double amount) {
        double taken = Math.min(amount, loss);
        set(loss - taken, deducted + taken, overLimit, underLimit + taken);
    }
}
