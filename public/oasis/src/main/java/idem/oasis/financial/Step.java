package idem.oasis.financial;

/**
 * One step of a step policy, which pays when the loss is in a range of the insured value.
 *
 * @param payout a part of whatever {@code basis} names
 * @param conditional whether it has no payout, and only adds its extra expense to what the steps before it pay
 * @param extraExpense a part of the payout that is paid on top, up to {@code extraExpenseLimit}
 * @param debrisRemoval a part of both that is paid on top again
 */
public record Step(
        double triggerStart,
        double triggerEnd,
        double payout,
        Basis basis,
        boolean conditional,
        double deductible,
        double limit,
        double extraExpense,
        double extraExpenseLimit,
        double debrisRemoval) {
    /** What a payout is measured in. */
    public enum Basis {
        VALUE,
        LOSS,
        AMOUNT
    }

    /** {@return whether it pays a fixed sum for the least of losses} */
    boolean paysFromZero() {
        return triggerStart == 0 && payout > 0 && basis != Basis.LOSS;
    }

    /**
     * {@return what is paid after this step} A fixed sum is added to what the steps before it pay, and a part of the loss
     * replaces that.
     */
    double pay(double loss, double value, double before) {
        // As floats, so that a loss of exactly the trigger, such as 0.3 of the value, is not a rounding error short of
        // it.
        float rounded = (float) loss;
        if (loss == 0
                || rounded < (float) (triggerStart * value)
                || (triggerEnd < 1 && rounded >= (float) (triggerEnd * value))) {
            return before;
        }
        if (conditional) {
            return before + Math.min(before * extraExpense, extraExpenseLimit) * (1 + debrisRemoval);
        }
        double measure = basis == Basis.VALUE ? value : basis == Basis.LOSS ? loss : 1;
        double paid = Math.clamp(payout * measure - deductible, 0, limit);
        return (basis == Basis.LOSS ? 0 : before)
                + (paid + Math.min(paid * extraExpense, extraExpenseLimit)) * (1 + debrisRemoval);
    }
}
