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

    void apply(Balance balance, double value) {
        double loss = balance.loss;
        if (!steps.isEmpty()) {
            balance.loss = 0;
            for (Step step : steps) {
                balance.loss += step.pay(loss, value);
            }
            return;
        }
        double amount = deductible.given(loss, value);
        if (franchise != Franchise.NONE) {
            boolean paid = franchise == Franchise.PAYS_ABOVE ? loss >= amount : loss <= amount;
            amount = paid ? 0 : loss;
        }
        balance.deduct(amount, minDeductible, maxDeductible);
        balance.limit(limit.given(loss, value));
        balance.loss = Math.min(Math.max(balance.loss * ceded - attachment, 0), layerLimit) * share;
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
