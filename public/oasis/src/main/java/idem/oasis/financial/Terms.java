package idem.oasis.financial;

import java.util.List;

/**
 * A profile. Every calculation rule is either a list of steps, or a special case of one sequence: a deductible, a limit,
 * and then a layer, which cedes a part, takes off an attachment, stops at its own limit, and pays a share.
 *
 * @param acrossLayers whether the terms apply once, to the sum of a node's layers
 */
public record Terms(
        Measure deductible,
        Franchise franchise,
        double minDeductible,
        double maxDeductible,
        Measure limit,
        Refund refund,
        double ceded,
        double attachment,
        double layerLimit,
        double share,
        List<Step> steps,
        boolean acrossLayers) {
    static final double UNLIMITED = Double.POSITIVE_INFINITY;

    /** An amount, plus parts of the loss and of the insured value. */
    public record Measure(double amount, double ofLoss, double ofValue) {
        double given(double loss, double value) {
            return amount + ofLoss * loss + ofValue * value;
        }
    }

    /** Whether the deductible is instead a threshold, on one side of which a loss is paid in full, and on the other not at all. */
    public enum Franchise {
        NONE,
        PAYS_ABOVE,
        PAYS_BELOW
    }

    /** What a maximum deductible above may give back of what these terms take. */
    public enum Refund {
        UP_TO_THE_LIMIT,

        /** As far as the loss that came in could grow before a limit that is a part of it would bind. */
        UNTIL_THE_LIMIT_BINDS,

        /** As {@link #UP_TO_THE_LIMIT}, but nothing of a deductible of 100%. */
        UNLESS_ALL_IS_TAKEN,

        /** Nothing, and it counts neither towards a maximum nor towards a minimum. So it is with a waiting period. */
        UNCOUNTED
    }

    void apply(Balance balance, double value) {
        double loss = balance.loss;
        if (!steps.isEmpty()) {
            balance.loss = 0;
            for (Step step : steps) {
                balance.loss = step.pay(loss, value, balance.loss);
            }
            return;
        }
        double amount = deductible.given(loss, value);
        if (franchise != Franchise.NONE) {
            // As floats, so that a loss of exactly the threshold is not a rounding error above it.
            boolean above = (float) loss > (float) amount;
            amount = above == (franchise == Franchise.PAYS_ABOVE) ? 0 : loss;
        }
        double most = limit.given(loss, value);
        if (refund == Refund.UNCOUNTED) {
            balance.loss = Math.clamp(loss - amount, 0, most);
        } else {
            double roomBelow = balance.underLimit;
            balance.deduct(amount, minDeductible, maxDeductible);
            balance.limit(most, room(loss, most - balance.loss, roomBelow));
        }
        balance.loss = Math.min(Math.max(balance.loss * ceded - attachment, 0), layerLimit) * share;
    }

    private double room(double loss, double underLimit, double roomBelow) {
        if (refund == Refund.UNTIL_THE_LIMIT_BINDS) {
            double binding = limit.ofLoss() < 1 ? deductible.amount() / (1 - limit.ofLoss()) : UNLIMITED;
            return loss > deductible.amount() ? Math.max(0, binding - loss) : binding;
        }
        return refund == Refund.UNLESS_ALL_IS_TAKEN && deductible.ofLoss() == 1 ? roomBelow : underLimit;
    }

    /** {@return whether they can add to the running deductible} */
    boolean deducts() {
        return refund != Refund.UNCOUNTED && (deductible.given(1, 1) > 0 || minDeductible > 0);
    }

    boolean changesNothing() {
        return steps.isEmpty()
                && deductible.given(1, 1) == 0
                && franchise == Franchise.NONE
                && !needsBalance()
                && limit.amount() == UNLIMITED
                && ceded == 1
                && attachment == 0
                && layerLimit == UNLIMITED
                && share == 1;
    }

    /** {@return whether more than each layer's loss decides what is paid} */
    boolean needsBalance() {
        return minDeductible > 0 || maxDeductible < UNLIMITED || acrossLayers;
    }

    boolean needsValue() {
        return !steps.isEmpty() || deductible.ofValue() > 0;
    }
}
